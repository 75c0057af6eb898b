"""LLVM operations that Numba does not generate from Python. None of them checks its indices."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

TILE_SIZE = 16  # float32 values in a cache line
_INT = ir.IntType(32)
_VECTOR = ir.VectorType(ir.FloatType(), TILE_SIZE)


def _get_pointer(context: Any, builder: Any, array_type: Any, value: Any, *indices: Any) -> Any:
    array = context.make_array(array_type)(context, builder, value)
    return cgutils.get_item_pointer(context, builder, array_type, array, indices)


@intrinsic
def prefetch_item(_: Any, array: Any, index: Any) -> Any:
    """Start loading the cache line of `array[index]`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.bitcast(_get_pointer(context, builder, array, *arguments), cgutils.voidptr_t)
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, _INT, _INT, _INT])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        builder.call(function, [pointer, _INT(0), _INT(2), _INT(1)])  # for reading, into L2, as data

    return types.void(array, types.intp), generate_code


@intrinsic
def transpose_tile(_: Any, source: Any, out: Any, row: Any, column: Any) -> Any:
    """Transpose the `TILE_SIZE` square that starts at `source[row, column]` to `out[column, row]`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        source_value, out_value, row_value, column_value = arguments

        def list_pointers(array_type: Any, value: Any, first_row: Any, first_column: Any) -> list[Any]:
            rows = [builder.add(first_row, first_row.type(offset)) for offset in range(TILE_SIZE)]
            pointers = [_get_pointer(context, builder, array_type, value, index, first_column) for index in rows]
            return [builder.bitcast(pointer, _VECTOR.as_pointer()) for pointer in pointers]

        vectors = [builder.load(item, align=4) for item in list_pointers(source, source_value, row_value, column_value)]
        half = TILE_SIZE // 2
        masks = [
            ir.VectorType(_INT, TILE_SIZE)([start + lane // 2 + lane % 2 * TILE_SIZE for lane in range(TILE_SIZE)])
            for start in (0, half)
        ]
        for _ in range(half.bit_length()):  # log2(TILE_SIZE) perfect shuffles are a transposition
            vectors = [builder.shuffle_vector(vectors[i], vectors[i + half], m) for i in range(half) for m in masks]
        for vector, pointer in zip(vectors, list_pointers(out, out_value, column_value, row_value), strict=True):
            builder.store(vector, pointer, align=4)

    return types.void(source, out, types.intp, types.intp), generate_code
