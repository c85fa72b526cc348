"""PyTorch's pickles hold the address of each storage, and all of a storage of which a tensor may show a corner."""

from __future__ import annotations

import ctypes
import importlib
import pickle
import sys
from typing import Any

from upwell._core.canonical.forms import Reducer, StandIn, incidental


def reducer_for(kind: type) -> Reducer | None:
    torch = sys.modules["torch"]
    if kind is getattr(torch, "Tensor", None):  # A parameter or another subclass is pickled by way of one of these.
        return _reduce_tensor
    if kind in (getattr(torch, "TypedStorage", None), getattr(torch, "UntypedStorage", None)):
        return _reduce_storage
    return None


def is_dense(tensor: Any) -> bool:
    """Whether its elements are just what its storage, offset, shape and strides say."""
    is_special = tensor.is_quantized or tensor.is_nested or tensor.is_conj() or tensor.is_neg()
    return not is_special and tensor.layout == sys.modules["torch"].strided and tensor.device.type in ("cpu", "cuda")


def _reduce_tensor(tensor: Any, _: StandIn) -> Any:
    if not is_dense(tensor) or vars(tensor) or tensor.nbytes > tensor.untyped_storage().nbytes():  # As by `expand`.
        return NotImplemented
    elements = tensor.detach().contiguous().cpu()
    order = None if tensor.is_contiguous() else sys.modules["torch"].empty_like(tensor, device="meta").stride()
    data = pickle.PickleBuffer(memory_of(elements, elements.nbytes))
    return _tensor, (data, tensor.dtype, tuple(tensor.shape), tensor.requires_grad, incidental((order, tensor.device)))


def _tensor(data: Any, dtype: Any, shape: tuple[int, ...], requires_grad: bool, placing: tuple[Any, Any]) -> Any:
    torch, (strides, device) = sys.modules["torch"], placing
    with torch.inference_mode(False):
        tensor = torch.empty(0, dtype=dtype, device="cpu").set_(_storage(data, "cpu", None), 0, shape).to(device)
        if strides is not None:
            tensor = torch.empty_strided(shape, strides, dtype=dtype, device=device).copy_(tensor)
        return tensor.requires_grad_(requires_grad)


def _reduce_storage(storage: Any, _: StandIn) -> Any:
    untyped = getattr(storage, "_untyped_storage", storage)
    if untyped.device.type not in ("cpu", "cuda"):
        return NotImplemented
    data = pickle.PickleBuffer(memory_of(untyped.cpu(), untyped.nbytes()))
    return _storage, (data, incidental(untyped.device), None if untyped is storage else storage.dtype)


def _storage(data: Any, device: Any, dtype: Any) -> Any:
    """A copy, which can be written to and can grow."""
    torch, data = importlib.import_module("torch"), memoryview(data).cast("B")
    storage = torch.UntypedStorage(data.nbytes, device="cpu")
    memory_of(storage, data.nbytes)[:] = data
    if str(device) != "cpu":
        storage = storage.to(device=device)
    return storage if dtype is None else torch.TypedStorage(wrap_storage=storage, dtype=dtype, _internal=True)


def memory_of(owner: Any, size_bytes: int) -> memoryview:
    """Of a tensor or a storage, which it keeps alive. NumPy lacks some of PyTorch's types, and may not be installed."""
    if not size_bytes:
        return memoryview(bytearray())
    memory: Any = _ALL_MEMORY.from_address(owner.data_ptr())
    memory.owner = owner
    return memoryview(memory).cast("B")[:size_bytes]


_ALL_MEMORY = ctypes.c_char * (sys.maxsize // 2)
"""One type for every size, since ctypes would make a class for each."""
