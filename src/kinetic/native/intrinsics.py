"""LLVM operations that Numba does not generate from Python. None of them checks its indices."""

import itertools
from collections.abc import Callable, Sequence
from typing import Any

import llvmlite.binding as llvm
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from kinetic.native.epilogue import Epilogue

TILE_SIZE = 16  # float32 values in a cache line, and in an AVX-512 register
HAS_AVX2 = bool(llvm.get_host_cpu_features().get("avx2"))
HAS_AVX512 = bool(llvm.get_host_cpu_features().get("avx512f"))
# AMD's bfloat16 dot product has twice the rate of its float32 multiply-add. Intel's is no faster.
HAS_FAST_BFLOAT16 = bool(llvm.get_host_cpu_features().get("avx512bf16")) and llvm.get_host_cpu_name().startswith(
    "znver"
)
# Zen 3 multiplies pairs of int16 at twice the rate of float32. Other processors were not measured.
HAS_FAST_INT16 = HAS_AVX2 and llvm.get_host_cpu_name() == "znver3"
_INT, _INDEX = ir.IntType(32), ir.IntType(64)
_MASKED_LOAD, _MASKED_STORE = "llvm.masked.load.v16f32.p0", "llvm.masked.store.v16f32.p0"
_QUAD, _INT_VECTOR = ir.VectorType(ir.FloatType(), 4), ir.VectorType(_INT, TILE_SIZE)
_VECTOR, _MASK = ir.VectorType(ir.FloatType(), TILE_SIZE), ir.VectorType(ir.IntType(1), TILE_SIZE)


def call_function(builder: Any, name: str, return_type: Any, *arguments: Any) -> Any:
    """Declare the external function or LLVM intrinsic `name`, and call it."""
    function_type = ir.FunctionType(return_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


def _broadcast_scalar(builder: Any, value: Any) -> Any:
    undefined = ir.VectorType(value.type, TILE_SIZE)(ir.Undefined)
    lanes = ir.VectorType(_INT, TILE_SIZE)([0] * TILE_SIZE)
    return builder.shuffle_vector(builder.insert_element(undefined, value, _INT(0)), undefined, lanes)


def _get_pointer(context: Any, builder: Any, array_type: Any, value: Any, *indices: Any) -> Any:
    array = context.make_array(array_type)(context, builder, value)
    return cgutils.get_item_pointer(context, builder, array_type, array, indices)


@intrinsic
def prefetch_item(_: Any, array: Any, index: Any) -> Any:
    """Start loading the cache line of `array[index]`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.bitcast(_get_pointer(context, builder, array, *arguments), cgutils.voidptr_t)
        call_function(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, _INT(0), _INT(2), _INT(1))  # read, L2, data

    return types.void(array, types.intp), generate_code


@intrinsic
def reshape_vector(_: Any, vector: Any, row_count: Any, column_count: Any) -> Any:
    """Return the start of `vector` as a matrix. Numba's `reshape` needs its C library."""
    matrix_type = vector.copy(ndim=2)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source, shape = context.make_array(vector)(context, builder, arguments[0]), arguments[1:]
        matrix, size = context.make_array(matrix_type)(context, builder), source.itemsize
        strides = [builder.mul(shape[1], size), size]
        context.populate_array(matrix, data=source.data, shape=shape, strides=strides, itemsize=size, meminfo=None)
        return matrix._getvalue()

    return matrix_type(vector, types.intp, types.intp), generate_code


@intrinsic
def cast_vector(_: Any, vector: Any, item_type: Any) -> Any:
    """Return the memory of a contiguous array as a vector of another type. Numba's `view` needs its C library.

    Numba does not know that the two are aliases, and drops stores to the result if the caller inlines a function.
    """
    result_type = vector.copy(dtype=item_type.dtype, ndim=1, layout="C")

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source = context.make_array(vector)(context, builder, arguments[0])
        result, size = context.make_array(result_type)(context, builder), _INDEX(item_type.dtype.bitwidth // 8)
        count = builder.udiv(builder.mul(source.nitems, source.itemsize), size)
        data = builder.bitcast(source.data, result.data.type)
        context.populate_array(result, data=data, shape=[count], strides=[size], itemsize=size, meminfo=None)
        return result._getvalue()

    return result_type(vector, item_type), generate_code


@intrinsic
def transpose_tile(_: Any, source: Any, out: Any, row: Any, column: Any) -> Any:
    """Transpose the `TILE_SIZE` square that starts at `source[row, column]` to `out[column, row]`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        source_value, out_value, row_value, column_value = arguments

        def get_pointer(
            array_type: Any, value: Any, starts: tuple[Any, Any], offsets: tuple[int, int], item: Any
        ) -> Any:
            indices = [builder.add(start, _INDEX(offset)) for start, offset in zip(starts, offsets, strict=True)]
            return builder.bitcast(_get_pointer(context, builder, array_type, value, *indices), item.as_pointer())

        def shuffle_pair(first: Any, second: Any, lanes: Sequence[int]) -> Any:
            return builder.shuffle_vector(first, second, ir.VectorType(_INT, len(lanes))(list(lanes)))

        def load_quads(row_offsets: range, column_offset: int) -> Any:
            starts = row_value, column_value
            pointers = [get_pointer(source, source_value, starts, (item, column_offset), _QUAD) for item in row_offsets]
            parts = [builder.load(pointer, align=4) for pointer in pointers]
            halves = [shuffle_pair(parts[index], parts[index + 1], range(8)) for index in (0, 2)]
            return shuffle_pair(halves[0], halves[1], range(TILE_SIZE))

        # The loads move values between the 128-bit lanes, which AVX2's shuffles do slowly. Each lane then has a square.
        interleavings = [
            [quad + half + lane // 2 + lane % 2 * TILE_SIZE for quad in range(0, TILE_SIZE, 4) for lane in range(4)]
            for half in (0, 2)
        ]
        for start in range(0, TILE_SIZE, 4):
            vectors = [load_quads(range(offset, TILE_SIZE, 4), start) for offset in range(4)]
            for _ in range(2):  # two perfect shuffles transpose a square of 4
                vectors = [shuffle_pair(vectors[i], vectors[i + 2], lanes) for i in (0, 1) for lanes in interleavings]
            for offset, vector in enumerate(vectors, start):
                builder.store(
                    vector, get_pointer(out, out_value, (column_value, row_value), (offset, 0), _VECTOR), align=4
                )

    return types.void(source, out, types.intp, types.intp), generate_code


def _add_product(builder: Any, *operands: Any) -> Any:
    return call_function(builder, "llvm.fmuladd.v16f32", _VECTOR, *operands)


def _add_bfloat16_pairs(builder: Any, *operands: Any) -> Any:
    """llvmlite lacks the bfloat16 type of LLVM's intrinsic."""
    return builder.asm(ir.FunctionType(_VECTOR, [_VECTOR] * 3), "vdpbf16ps $1, $2, $0", "=v,v,v,0", operands, False)


def _add_int16_pairs(builder: Any, left: Any, right: Any, total: Any) -> Any:
    """LLVM selects `vpmaddwd` for this pattern. `total` holds the bits of int32 values."""
    narrow_type, wide_type = (ir.VectorType(ir.IntType(bits), 2 * TILE_SIZE) for bits in (16, 32))
    products = builder.mul(*(builder.sext(builder.bitcast(item, narrow_type), wide_type) for item in (left, right)))
    lanes = (_INT_VECTOR(list(range(start, 2 * TILE_SIZE, 2))) for start in (0, 1))
    sums = builder.add(*(builder.shuffle_vector(products, products, item) for item in lanes))
    return builder.bitcast(builder.add(builder.bitcast(total, _INT_VECTOR), sums), _VECTOR)


class _ProductTile:
    """Generates the code for `row_count` x `vector_count` vectors of a matrix product, which stay in registers.

    Rows past the end repeat the last row, and the columns past the end of the last vector can be masked.
    """

    def __init__(self, context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        self._builder = builder
        self._left, self._right, self._operand, self._out = (
            context.make_array(array_type)(context, builder, value)
            for array_type, value in zip(signature.args[:4], arguments, strict=False)
        )
        self._epilogue, self._is_packed, self._scale, first_row, self._column = arguments[4:9]
        row_count, self._vector_count, is_masked = (literal.literal_value for literal in signature.args[9:])
        out_rows, out_columns = cgutils.unpack_tuple(builder, self._out.shape)
        last_row = builder.sub(out_rows, _INDEX(1))
        self._rows = [self._select_minimum(builder.add(first_row, _INDEX(i)), last_row) for i in range(row_count)]
        last_start = builder.add(self._column, _INDEX(TILE_SIZE * (self._vector_count - 1)))
        lane_count = builder.trunc(self._select_minimum(builder.sub(out_columns, last_start), _INDEX(TILE_SIZE)), _INT)
        lanes = ir.VectorType(_INT, TILE_SIZE)(list(range(TILE_SIZE)))
        last_mask = builder.icmp_signed("<", lanes, _broadcast_scalar(builder, lane_count))
        self._masks = [_MASK([1] * TILE_SIZE)] * (self._vector_count - is_masked) + [last_mask] * is_masked
        self._sums = [[cgutils.alloca_once(builder, _VECTOR) for _ in self._masks] for _ in self._rows]

    def generate_code(self) -> None:
        builder, zero = self._builder, _VECTOR(None)
        for sums in self._sums:
            for total in sums:
                builder.store(zero, total)
        with builder.if_else(builder.icmp_signed("!=", self._is_packed, _INDEX(0))) as (packed, plain):
            with packed:
                self._sum_products(_add_bfloat16_pairs if HAS_FAST_BFLOAT16 else _add_int16_pairs)
                if not HAS_FAST_BFLOAT16:
                    self._scale_integers()
            with plain:
                self._sum_products(_add_product)
        for epilogue in (Epilogue.RELU, Epilogue.MASK, Epilogue.ADD):
            with builder.if_then(builder.icmp_signed("==", self._epilogue, _INDEX(epilogue.value))):
                self._apply_epilogue(epilogue)
        for row, sums in zip(self._rows, self._sums, strict=True):
            for pointer, mask, total in zip(self._list_pointers(self._out, row), self._masks, sums, strict=True):
                call_function(builder, _MASKED_STORE, ir.VoidType(), builder.load(total), pointer, _INT(4), mask)

    def _sum_products(self, add_product: Callable[..., Any]) -> None:
        builder = self._builder
        with cgutils.for_range(builder, builder.extract_value(self._left.shape, 1)) as loop:
            vectors = self._load_vectors(self._right, loop.index)
            for row, sums in zip(self._rows, self._sums, strict=True):
                factor = _broadcast_scalar(builder, builder.load(self._get_address(self._left, row, loop.index)))
                for vector, total in zip(vectors, sums, strict=True):
                    builder.store(add_product(builder, factor, vector, builder.load(total)), total)

    def _scale_integers(self) -> None:
        builder, scale = self._builder, _broadcast_scalar(self._builder, self._scale)
        for total in itertools.chain(*self._sums):
            integers = builder.bitcast(builder.load(total), _INT_VECTOR)
            builder.store(builder.fmul(builder.sitofp(integers, _VECTOR), scale), total)

    def _apply_epilogue(self, epilogue: Epilogue) -> None:
        builder, zero = self._builder, _VECTOR(None)
        for row, sums in zip(self._rows, self._sums, strict=True):
            operands = [None] * len(sums) if epilogue == Epilogue.RELU else self._load_vectors(self._operand, row)
            for total, operand in zip(sums, operands, strict=True):
                value = builder.load(total)
                if epilogue == Epilogue.RELU:
                    value = builder.select(builder.fcmp_ordered("<", value, zero), zero, value)
                elif epilogue == Epilogue.MASK:
                    value = builder.select(builder.fcmp_ordered(">", operand, zero), value, zero)
                else:
                    value = builder.fadd(value, operand)
                builder.store(value, total)

    def _load_vectors(self, array: Any, row: Any) -> list[Any]:
        return [
            call_function(self._builder, _MASKED_LOAD, _VECTOR, pointer, _INT(4), mask, _VECTOR(None))
            for pointer, mask in zip(self._list_pointers(array, row), self._masks, strict=True)
        ]

    def _list_pointers(self, array: Any, row: Any) -> list[Any]:
        start = self._builder.bitcast(self._get_address(array, row, self._column), _VECTOR.as_pointer())
        return [self._builder.gep(start, [_INDEX(index)]) for index in range(self._vector_count)]

    def _get_address(self, array: Any, row: Any, column: Any) -> Any:
        builder = self._builder
        row_stride, column_stride = cgutils.unpack_tuple(builder, array.strides)
        offset = builder.add(builder.mul(row, row_stride), builder.mul(column, column_stride))
        return builder.bitcast(builder.gep(builder.bitcast(array.data, cgutils.voidptr_t), [offset]), array.data.type)

    def _select_minimum(self, first: Any, second: Any) -> Any:
        return self._builder.select(self._builder.icmp_signed("<", first, second), first, second)


@intrinsic(prefer_literal=True)
def multiply_tile(
    _: Any,
    left: Any,
    right: Any,
    operand: Any,
    out: Any,
    epilogue: Any,
    is_packed: Any,
    scale: Any,
    row: Any,
    column: Any,
    rows: Any,
    vectors: Any,
    is_masked: Any,
) -> Any:
    """Write `rows` x `vectors` vectors of the product from `out[row, column]` on. The last three are literals."""
    signature = types.void(
        left,
        right,
        operand,
        out,
        types.intp,
        types.intp,
        types.float32,
        types.intp,
        types.intp,
        rows,
        vectors,
        is_masked,
    )
    return signature, lambda *arguments: _ProductTile(*arguments).generate_code()
