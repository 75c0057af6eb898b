"""Split CSV and TSV files into rows."""

import csv
import re
from pathlib import Path

from kinetic.data.prepare.manifests.parsing import normalize_column
from kinetic.data.prepare.manifests.rows import AUDIO_COLUMNS, Row
from kinetic.errors import DataError

DELIMITERS = ",\t;|"
# Most tools write these formats without escaping, so a quotation mark in them is usually part of the text.
UNESCAPED_DELIMITERS = "\t|"
HEADER_SEARCH_LINES = 20
ROW_LINES_MAX = 100
_FILE_NAME = re.compile(r".+\.[a-z][a-z0-9]{1,4}(:[0-9]+)?|.+\|", re.IGNORECASE)


def parse_table(path: Path, lines: list[str], invalid_rows: list[str]) -> list[Row]:
    if not any(line.strip() for line in lines):
        return []
    header_index, delimiter, columns = _find_header(path, lines)
    if duplicates := sorted({column for column in columns if column and columns.count(column) > 1}):
        raise DataError(f"{path}:{header_index + 1}: the header repeats the columns {duplicates}")
    splitter = _RowSplitter(lines, delimiter, columns)
    rows, index = [], header_index + 1
    while index < len(lines):
        source = f"{path}:{index + 1}"
        cells, index = splitter.split_row(index)
        if cells is None:
            invalid_rows.append(f"{source}: the row is malformed; check its quotation marks")
        elif any(cells[splitter.column_count :]):
            invalid_rows.append(
                f"{source}: the row has more cells than the header's {splitter.column_count}; "
                f"put quotation marks around a value that contains {delimiter!r}"
            )
        elif any(cells) and not _is_header(cells, columns):
            cells += [""] * (len(columns) - len(cells))
            rows.append((source, {name: cell for name, cell in zip(columns, cells, strict=False) if name}))
    return rows


def split_literally(line: str, delimiter: str) -> list[str]:
    """Split at every delimiter. Only a cell that is well-formed CSV loses its quotation marks."""
    cells = (cell.strip() for cell in line.split(delimiter))
    return [cell[1:-1].replace('""', '"').strip() if re.fullmatch(r'"([^"]|"")*"', cell) else cell for cell in cells]


def _is_header(cells: list[str], columns: list[str]) -> bool:
    pairs = zip(cells, columns, strict=False)
    return len(cells) == len(columns) and all(normalize_column(cell) == column for cell, column in pairs)


def _find_header(path: Path, lines: list[str]) -> tuple[int, str, list[str]]:
    """Return the index, the delimiter and the columns of the first line that names an audio column and another."""
    for index, line in enumerate(lines[:HEADER_SEARCH_LINES]):
        for delimiter in DELIMITERS:
            cells = next(csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True))
            columns = [normalize_column(cell) for cell in cells]
            if sum(map(bool, columns)) > 1 and any(column in AUDIO_COLUMNS for column in columns):
                return index, delimiter, columns
    raise DataError(
        f"{path} has no header row that names a label column and an audio column ({', '.join(AUDIO_COLUMNS)})"
    )


class _RowSplitter:
    """A quoted cell may span lines, but never includes a line that is a row itself: that is a stray quotation mark."""

    def __init__(self, lines: list[str], delimiter: str, columns: list[str]) -> None:
        self._lines, self._delimiter = lines, delimiter
        self.column_count = max(index for index, column in enumerate(columns) if column) + 1
        self._audio_index = next(columns.index(column) for column in AUDIO_COLUMNS if column in columns)

    def split_row(self, start: int) -> tuple[list[str] | None, int]:
        """Return the cells of the row at line index `start`, or None if it is malformed, and the next line index."""
        line = self._lines[start]
        if '"' not in line:
            return [cell.strip() for cell in line.split(self._delimiter)], start + 1
        is_unescaped = self._delimiter in UNESCAPED_DELIMITERS
        literal_cells = split_literally(line, self._delimiter)
        cells, stop = self._split_quoted(start)
        if cells is None or sum(map(self._is_row, self._lines[start:stop])) > 1:
            return literal_cells if is_unescaped else None, start + 1
        if is_unescaped and stop == start + 1 and len(cells) < len(literal_cells) == self.column_count:
            return literal_cells, stop
        return cells, stop

    def _split_quoted(self, start: int) -> tuple[list[str] | None, int]:
        stop = min(start + ROW_LINES_MAX, len(self._lines))
        lines = (self._lines[index].rstrip(" \n") + "\n" for index in range(start, stop))
        reader = csv.reader(lines, delimiter=self._delimiter, skipinitialspace=True, strict=True)
        try:
            return [cell.strip() for cell in next(reader)], start + reader.line_num
        except csv.Error:
            return None, start + 1

    def _is_row(self, line: str) -> bool:
        cells = [cell.strip(' "\n') for cell in line.split(self._delimiter)]
        if self._delimiter == "\t" and len(cells) >= self.column_count:
            return True
        # Unescaped delimiters in the text shift the audio cell to the right.
        last_index = self._audio_index + max(0, len(cells) - self.column_count)
        return len(cells) > 1 and any(map(_FILE_NAME.fullmatch, cells[self._audio_index : last_index + 1]))
