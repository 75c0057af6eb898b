"""A summary of the values in a job's first microbatches, which detects other training data when the job resumes.

Unlike a fingerprint it is compared with a tolerance, because features round differently on different processors.
"""

import hashlib
from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from kinetic.data.shuffle import generate_integers
from kinetic.interfaces import Batch

SAMPLE_MICROBATCHES_MAX = 256
_VALUE_COUNT_MAX = 1 << 23
_SIGN_COUNT = 4099  # a prime, so that the signs do not repeat with the period of a row
_TOLERANCE = 0.01  # relative to an array's norm


class DataSample(Struct, frozen=True):
    digest: str  # of the shapes and the integer values
    projections: list[tuple[float, float]]  # of each float array: its norm, and its sum with pseudorandom signs

    def is_close(self, other: "DataSample") -> bool:
        return self.digest == other.digest and all(
            np.allclose(first, second, rtol=0, atol=_TOLERANCE * first[0])
            for first, second in zip(self.projections, other.projections, strict=True)
        )


def summarize_batches(batches: Iterable[Batch]) -> DataSample:
    digest, projections, value_count = hashlib.sha256(), [], 0
    signs = 1 - 2 * (generate_integers(_SIGN_COUNT, "sample") & 1)
    for batch in batches:
        for array in (batch.features, batch.labels):
            digest.update(repr((array.shape, array.dtype.kind)).encode())
            if array.dtype.kind == "f":
                values = array.ravel().astype(np.float64)
                norm, total = np.linalg.norm(values), values @ np.resize(signs, len(values))
                projections.append((float(f"{norm:.4g}"), float(f"{total:.4g}")))
            else:
                digest.update(array.astype("<i8").tobytes())
        if (value_count := value_count + batch.features.size) >= _VALUE_COUNT_MAX:
            break
    return DataSample(digest.hexdigest()[:16], projections)
