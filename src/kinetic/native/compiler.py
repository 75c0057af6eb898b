"""Writes the object code of `kernels` for this processor to standard output: python -m kinetic.native.compiler

Each kernel gets an entry point with CPython's METH_FASTCALL convention, which uses only the stable C API. It checks
the type, the dimension count, the layout and the writability of every array, and the kernel checks the sizes.
"""

import inspect
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, get_args, get_type_hints

import llvmlite.binding as llvm
import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.core.typing.templates import make_concrete_template
from numba.extending import overload, register_jitable

from kinetic import native
from kinetic.native import (
    blocked_whitening,
    boundary_kernels,
    dense,
    kernels,
    matrices,
    product_kernels,
    responder,
    teacher_kernels,
    whitening,
    whitening_kernels,
)
from kinetic.native.intrinsics import call_function, reshape_vector
from kinetic.native.loader import METHOD_TABLE_NAME

_SOURCES = (boundary_kernels, kernels, product_kernels, responder, teacher_kernels, whitening_kernels)
_PASSES = (  # they call the kernels
    *(dense.run_dense_pass, dense.project_features),
    *(whitening.observe_gradient, whitening.update_transforms, whitening.whiten_change, whitening.whiten_gradient),
    *(blocked_whitening.whiten_change_blocks, blocked_whitening.whiten_gradient_blocks),
)
# Without `nnan` and `ninf`, NaN and infinity propagate to the sums that the callers test.
_FAST_MATH_FLAGS = {"reassoc", "contract", "nsz"}
_GIL_RELEASE_BYTES_MIN = 4 << 20
_METH_FASTCALL = 0x80
_PYBUF_WRITABLE, _PYBUF_FORMAT = 0x1, 0x4
_PYBUF_LAYOUTS = {"C": 0x38, "A": 0x18}  # PyBUF_C_CONTIGUOUS and PyBUF_STRIDES
_BYTE, _INT, _SIZE, _DOUBLE = ir.IntType(8), ir.IntType(32), ir.IntType(64), ir.DoubleType()
_POINTER = _BYTE.as_pointer()
_ENTRY_POINT = ir.FunctionType(_POINTER, [_POINTER, _POINTER.as_pointer(), _SIZE])
_METHOD = ir.LiteralStructType([_POINTER, _ENTRY_POINT.as_pointer(), _INT, _POINTER])  # PyMethodDef
_SIZES = _SIZE.as_pointer()
_BUFFER = ir.LiteralStructType(
    [_POINTER, _POINTER, _SIZE, _SIZE, _INT, _INT, _POINTER, _SIZES, _SIZES, _SIZES, _POINTER]
)
_SCALAR_TYPES = {float: types.float32, int: types.int64, bool: types.int64}


class _EntryPointBuilder:
    """Builds `function`, which converts the Python arguments, calls `kernel` and returns its result as a float."""

    def __init__(self, module: Any, kernel: Callable[..., Any]) -> None:
        self._context, self._module, self._name = cpu_target.target_context, module, kernel.__name__
        self.kernel = kernel
        # The store's and the disk's threads need the GIL after each system call, and a small pass takes a millisecond.
        self._releases_gil = kernel.__module__ == responder.__name__ or kernel is dense.run_dense_pass
        self._types = {
            name: _SCALAR_TYPES.get(annotation) or get_args(annotation)[1]
            for name, annotation in get_type_hints(kernel, vars(kernels), include_extras=True).items()
            if name != "return"
        }
        options = {"_nrt": False, "error_model": "numpy", "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
        dispatcher = numba.njit(tuple(self._types.values()), fastmath=_FAST_MATH_FLAGS, **options)(kernel)
        (self.compiled,) = dispatcher.overloads.values()
        self.function = ir.Function(module, _ENTRY_POINT, f"kinetic_{self._name}")
        self._builder = ir.IRBuilder(self.function.append_basic_block())
        self._buffers: list[Any] = []  # acquired so far
        self._build_body()

    def _build_body(self) -> None:
        builder, signature, (_, objects, count) = self._builder, self.compiled.signature, self.function.args
        is_wrong_count = builder.icmp_signed("!=", count, _SIZE(len(self._types)))
        self._return_error_if(is_wrong_count, "TypeError", f"expected {len(self._types)} arguments")
        arguments = []
        for index, (name, value_type) in enumerate(self._types.items()):
            value = builder.load(builder.gep(objects, [_SIZE(index)]))
            is_array = isinstance(value_type, types.Array)
            arguments.append(
                self._convert_array(name, value, value_type) if is_array else self._convert_scalar(value, value_type)
            )
        callee = self._context.declare_function(self._module, self.compiled.fndesc)
        with self._release_gil():
            status, result = self._context.call_conv.call_function(
                builder, callee, signature.return_type, signature.args, arguments
            )
        self._return_error_if(status.is_error, "ValueError", "the sizes of the arrays differ or an index is invalid")
        self._release_buffers()
        if signature.return_type == types.none:
            result = _DOUBLE(0)
        else:
            result = self._context.cast(builder, result, signature.return_type, types.float64)
        builder.ret(self._call_function("PyFloat_FromDouble", _POINTER, result))

    @contextmanager
    def _release_gil(self) -> Iterator[None]:
        """Release the GIL around the enclosed code if the arrays are large. Taking it back may cost milliseconds."""
        builder, byte_count = self._builder, _SIZE(0)
        for buffer in self._buffers:
            byte_count = builder.add(byte_count, builder.extract_value(builder.load(buffer), 2))  # Py_buffer.len
        is_large = builder.icmp_signed(">=", byte_count, _SIZE(0 if self._releases_gil else _GIL_RELEASE_BYTES_MIN))
        thread_state = cgutils.alloca_once(builder, _POINTER)
        with builder.if_then(is_large):
            builder.store(self._call_function("PyEval_SaveThread", _POINTER), thread_state)
        yield
        with builder.if_then(is_large):
            self._call_function("PyEval_RestoreThread", ir.VoidType(), builder.load(thread_state))

    def _convert_scalar(self, value: Any, value_type: Any) -> Any:
        if value_type == types.float32:
            result = self._builder.fptrunc(self._call_function("PyFloat_AsDouble", _DOUBLE, value), ir.FloatType())
        else:
            result = self._call_function("PyLong_AsLongLong", _SIZE, value)
        self._return_error_if(cgutils.is_not_null(self._builder, self._call_function("PyErr_Occurred", _POINTER)))
        return result

    def _convert_array(self, name: str, value: Any, array_type: Any) -> Any:
        builder, dtype = self._builder, np.dtype(array_type.dtype.name)
        buffer = cgutils.alloca_once(builder, _BUFFER)
        flags = _PYBUF_LAYOUTS[array_type.layout] | _PYBUF_FORMAT | (_PYBUF_WRITABLE if array_type.mutable else 0)
        status = self._call_function("PyObject_GetBuffer", _INT, value, buffer, _INT(flags))
        self._return_error_if(cgutils.is_not_null(builder, status))
        self._buffers.append(buffer)
        fields = cgutils.unpack_tuple(builder, builder.load(buffer))
        data, _, _, item_size, _, ndim, text, shape_pointer, strides_pointer, _, _ = fields  # of Py_buffer
        # NumPy adds a prefix to the format of an array that is unaligned or has the other byte order.
        is_invalid = builder.or_(
            builder.icmp_signed("!=", builder.load(text), _BYTE(ord(dtype.char))),
            builder.icmp_signed("!=", ndim, _INT(array_type.ndim)),
        )
        message = f"{name} must be an aligned {array_type.ndim}-dimensional array of {dtype}"
        self._return_error_if(is_invalid, "TypeError", message)
        shape, strides = (
            [builder.load(builder.gep(pointer, [_SIZE(axis)])) for axis in range(array_type.ndim)]
            for pointer in (shape_pointer, strides_pointer)
        )
        array = self._context.make_array(array_type)(self._context, builder)
        data = builder.bitcast(data, array.data.type)
        self._context.populate_array(array, data=data, shape=shape, strides=strides, itemsize=item_size, meminfo=None)
        return array._getvalue()

    def _return_error_if(self, condition: Any, exception_name: str | None = None, message: str = "") -> None:
        """Without `exception_name`, the C API has already set the exception."""
        with self._builder.if_then(condition, likely=False):
            self._release_buffers()
            if exception_name:
                symbol = f"PyExc_{exception_name}"
                exception = self._module.globals.get(symbol) or ir.GlobalVariable(self._module, _POINTER, symbol)
                text = self._context.insert_const_string(self._module, f"{self._name}: {message}")
                self._call_function("PyErr_SetString", ir.VoidType(), self._builder.load(exception), text)
            self._builder.ret(_POINTER(None))

    def _release_buffers(self) -> None:
        for buffer in self._buffers:
            self._call_function("PyBuffer_Release", ir.VoidType(), buffer)

    def _call_function(self, name: str, return_type: Any, *arguments: Any) -> Any:
        return call_function(self._builder, name, return_type, *arguments)


def _declare_kernel(function: Callable[..., Any], compiled: Any) -> None:
    """Compile calls of `function` to calls of `compiled`. A dispatcher would optimize it again in each caller."""
    template = make_concrete_template(function.__name__, function, [compiled.signature])
    cpu_target.typing_context.insert_user_function(function, template)
    cpu_target.target_context.insert_user_function(function, compiled.fndesc)


def _view_matrix(vector: Any, row_count: Any, column_count: Any) -> Any:
    if row_count * column_count > len(vector):
        raise ValueError
    return reshape_vector(vector, row_count, column_count)


def _multiply_operands(left: Any, right: Any, out: Any, epilogue: Any, operand: Any) -> None:
    native.multiply_matrices(left, right, out, epilogue, operand, False, 1.0)


def _register_helpers(module: Any, entry_points: dict[str, _EntryPointBuilder]) -> None:
    """Make everything that `_PASSES` call known to Numba."""
    del native.__getattr__  # Numba probes the module for attributes, which must not start another compiler
    for name, entry_point in entry_points.items():
        setattr(native, name, entry_point.kernel)
        _declare_kernel(entry_point.kernel, entry_point.compiled)
    overload(matrices.multiply_operands, {"_nrt": False}, strict=False)(
        lambda left, right, out, epilogue, operand: _multiply_operands
    )
    overload(matrices.view_matrix, {"_nrt": True}, strict=False)(lambda vector, row_count, column_count: _view_matrix)
    # Only code with Numba's runtime may return a view. No array has an owner here, so there is no reference to count.
    for name in ("NRT_incref", "NRT_decref"):
        definition = ir.Function(module, ir.FunctionType(ir.VoidType(), [_POINTER]), name)
        ir.IRBuilder(definition.append_basic_block()).ret_void()


def compile_kernels() -> bytes:
    """Return an object file with a PyMethodDef table of the public functions of `_SOURCES`, and of `_PASSES`."""
    llvm.initialize_native_asmparser()
    context = cpu_target.target_context
    module, libraries, methods = context.create_module("entry_points"), [], []
    for source in (blocked_whitening, dense, whitening):
        for _, function in inspect.getmembers(source, inspect.isfunction):
            if inspect.getmodule(function) is source and function not in _PASSES:
                register_jitable(_nrt=True)(function)
    entry_points = {
        name: _EntryPointBuilder(module, kernel)
        for source in _SOURCES
        for name, kernel in inspect.getmembers(source, inspect.isfunction)
        if inspect.getmodule(kernel) is source and not name.startswith("_")
    }
    _register_helpers(module, entry_points)
    entry_points |= {function.__name__: _EntryPointBuilder(module, function) for function in _PASSES}
    for name, entry_point in entry_points.items():
        libraries.append(entry_point.compiled.library)
        text = context.insert_const_string(module, name)
        methods.append(_METHOD([text, entry_point.function, _INT(_METH_FASTCALL), _POINTER(None)]))
    table = ir.Constant.literal_array([*methods, _METHOD(None)])
    ir.GlobalVariable(module, table.type, METHOD_TABLE_NAME).initializer = table
    linked = llvm.parse_assembly(str(module))
    for library in libraries:  # each is already optimized for this processor
        linked.link_in(llvm.parse_assembly(library.get_llvm_str()))
    linked.verify()
    machine = llvm.Target.from_default_triple().create_target_machine(
        cpu=llvm.get_host_cpu_name(), features=llvm.get_host_cpu_features().flatten(), opt=3, jit=True
    )
    return bytes(machine.emit_object(linked))


if __name__ == "__main__":
    sys.stdout.buffer.write(compile_kernels())
