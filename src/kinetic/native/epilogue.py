"""What `native.multiply_matrices` does to each element of the product before it stores it."""

from enum import IntEnum


class Epilogue(IntEnum):
    NONE = 0
    RELU = 1  # NaN stays NaN
    MASK = 2  # zero unless the operand is positive
    ADD = 3  # add the operand
