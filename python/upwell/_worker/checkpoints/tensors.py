"""What a checkpoint must know about PyTorch, whose own pickles drop gradients and part views from their bases."""

from __future__ import annotations

import importlib
import pickle
import sys
from typing import Any


class Tensors:
    """Reduces those of one pickle."""

    def __init__(self) -> None:
        self._torch = sys.modules["torch"]
        self._memory: dict[int, Any] = {}

    def reduce(self, obj: Any) -> Any:
        torch = self._torch
        if not isinstance(obj, torch.Tensor):
            return NotImplemented
        if obj.grad_fn is not None:
            raise pickle.PicklingError("a tensor would lose the graph that computed it: keep its detach() instead")
        if obj._backward_hooks:
            raise pickle.PicklingError("a tensor would lose its hooks")
        is_plain = type(obj) in (torch.Tensor, torch.nn.Parameter) and obj.layout == torch.strided
        if not is_plain or obj.is_quantized or obj.is_nested or obj.is_meta or obj.is_conj() or obj.is_neg():
            return _with_gradient, (_Reduced(obj.__reduce_ex__(pickle.HIGHEST_PROTOCOL)), obj.grad)
        shape = obj.storage_offset(), tuple(obj.size()), obj.stride()
        arguments = type(obj), self._memory_of(obj), obj.dtype, shape, obj.requires_grad
        return _view, arguments, (obj.grad, vars(obj)), None, None, _fill_in

    def _memory_of(self, tensor: Any) -> _Reduced:
        storage = tensor.untyped_storage()
        if storage._cdata not in self._memory:
            whole = self._torch.empty(0, dtype=self._torch.uint8, device=tensor.device).set_(storage)
            self._memory[storage._cdata] = _Reduced((_memory, (whole.cpu().numpy(), str(tensor.device)))), storage
        return self._memory[storage._cdata][0]  # type: ignore[no-any-return]


class _Reduced:
    def __init__(self, reduced: tuple[Any, ...]) -> None:
        self._reduced = reduced

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced


def _memory(data: Any, device: str) -> Any:
    """A copy, which has PyTorch's own alignment and can grow."""
    return importlib.import_module("torch").tensor(data, device=device).untyped_storage()


def _view(kind: Any, storage: Any, dtype: Any, shape: tuple[Any, ...], requires_grad: bool) -> Any:
    torch = sys.modules["torch"]
    tensor = torch.empty(0, dtype=dtype, device=storage.device).set_(storage, *shape)
    return tensor.requires_grad_(requires_grad) if kind is torch.Tensor else kind(tensor, requires_grad)


def _fill_in(tensor: Any, state: tuple[Any, dict[str, Any]]) -> None:
    tensor.grad, attributes = state
    vars(tensor).update(attributes)


def _with_gradient(tensor: Any, gradient: Any) -> Any:
    tensor.grad = gradient
    return tensor
