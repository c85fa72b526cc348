"""What a checkpoint must know about PyTorch, whose own pickles drop gradients and part views from their bases."""

from __future__ import annotations

import importlib
import pickle
import sys
from collections.abc import Iterator
from typing import Any

from upwell._core.canonical.forms import Reduced
from upwell._worker.checkpoint.pickle.arrays import SharedMemory

_HOOKS = "_backward_hooks", "_post_accumulate_grad_hooks"
_SEARCHED_NODES = 64


class Tensors:
    """Reduces those of one pickle."""

    def __init__(self, shared: SharedMemory | None) -> None:
        self._shared = shared
        self._torch = sys.modules["torch"]
        self._memory: dict[int, Any] = {}

    def reduce(self, obj: Any) -> Any:
        torch = self._torch
        if obj.grad_fn is not None:
            if not any(map(_is_spent, _graph_of(obj.grad_fn))):
                raise pickle.PicklingError("a tensor would lose the graph that computed it: keep its detach() instead")
            return _with_spent_graph, (obj.detach(),)
        hooks = {name: table for name in _HOOKS if (table := getattr(obj, name, None))}
        is_plain = type(obj) in (torch.Tensor, torch.nn.Parameter) and obj.layout == torch.strided
        if not is_plain or obj.is_quantized or obj.is_nested or obj.is_meta or obj.is_conj() or obj.is_neg():
            if hooks:
                raise pickle.PicklingError("a tensor would lose its hooks")
            return _with_gradient, (Reduced(obj.__reduce_ex__(pickle.HIGHEST_PROTOCOL)), obj.grad)
        shape = obj.storage_offset(), tuple(obj.size()), obj.stride()
        arguments = type(obj), self._memory_of(obj), obj.dtype, shape, obj.requires_grad
        return _view, arguments, (obj.grad, vars(obj), hooks), None, None, _fill_in

    def _memory_of(self, tensor: Any) -> Reduced:
        storage = tensor.untyped_storage()
        if storage._cdata not in self._memory:
            whole = self._torch.empty(0, dtype=self._torch.uint8, device=tensor.device).set_(storage)
            data = whole.cpu().numpy()
            is_shared = self._shared is not None and self._shared.reduce(data) is not NotImplemented
            is_pinned = self._torch.cuda.is_initialized() and whole.is_pinned()
            place = str(tensor.device), is_pinned, tensor.device.type == "cpu" and storage.is_shared()
            reduced = (_shared_memory, (data,)) if is_shared else (_memory, (data, *place))
            self._memory[storage._cdata] = Reduced(reduced), storage
        return self._memory[storage._cdata][0]  # type: ignore[no-any-return]


def reduce_stream(stream: Any) -> Any:
    """It is only a queue of work, and that is waited for before any tensor is read."""
    cuda = sys.modules["torch"].cuda
    if stream == cuda.default_stream(stream.device):
        return cuda.default_stream, (stream.device,)
    return cuda.Stream, (stream.device, stream.priority)


def reduce_event(event: Any) -> Any:
    """The work that it marks has been waited for too. Nothing tells whether it keeps time, so the new one does."""
    return _event, (event.device,)


def _event(device: Any) -> Any:
    cuda = importlib.import_module("torch").cuda
    event = cuda.Event(enable_timing=True)
    if device is not None:  # It had been recorded.
        event.record(cuda.default_stream(device))
        event.synchronize()
    return event


def _graph_of(last: Any) -> Iterator[Any]:
    nodes = [last]
    for node in nodes:
        yield node
        if len(nodes) < _SEARCHED_NODES:
            nodes += [earlier for earlier, _ in node.next_functions if earlier is not None]


def _is_spent(node: Any) -> bool:
    """Whether a `backward()` has freed what it needs. That is so of a loss that is kept to be reported."""
    try:
        for name in dir(node):
            if name.startswith("_saved_"):
                getattr(node, name)
    except RuntimeError:
        return True
    return False


def _with_spent_graph(value: Any) -> Any:
    """Like the original, it refuses a second `backward()`."""
    torch = sys.modules["torch"]
    with torch.enable_grad():
        result = value * torch.ones_like(value, requires_grad=True)
        result.backward(torch.ones_like(value))
    return result


def _shared_memory(data: Any) -> Any:
    return importlib.import_module("torch").from_numpy(data).untyped_storage()


def _memory(data: Any, device: str, is_pinned: bool = False, is_for_children: bool = False) -> Any:
    """A copy, which has PyTorch's own alignment and can grow."""
    whole = importlib.import_module("torch").tensor(data, device=device)
    whole = whole.share_memory_() if is_for_children else whole
    return (whole.pin_memory() if is_pinned else whole).untyped_storage()


def _view(kind: Any, storage: Any, dtype: Any, shape: tuple[Any, ...], requires_grad: bool) -> Any:
    torch = sys.modules["torch"]
    tensor = torch.empty(0, dtype=dtype, device=storage.device).set_(storage, *shape)
    return tensor.requires_grad_(requires_grad) if kind is torch.Tensor else kind(tensor, requires_grad)


def _fill_in(tensor: Any, state: tuple[Any, dict[str, Any], dict[str, Any]]) -> None:
    tensor.grad, attributes, hooks = state
    for name, table in hooks.items():  # The very ones that their handles lead to.
        setattr(tensor, name, table)
    vars(tensor).update(attributes)


def _with_gradient(tensor: Any, gradient: Any) -> Any:
    tensor.grad = gradient
    return tensor
