"""PyTorch's global state. Each worker imports it for itself, when and if its code does, since it starts threads."""

from __future__ import annotations

import sys
from typing import Any


def save() -> Any:
    """All but the generator of the CPU, which is a stream like those of `random` and NumPy."""
    if not (torch := sys.modules.get("torch")):
        return None
    gpus = (torch.cuda.get_rng_state_all(), torch.cuda.current_device()) if torch.cuda.is_initialized() else None
    return gpus, torch.get_default_dtype(), torch.is_grad_enabled(), torch.get_num_threads()


def await_gpus() -> None:
    """Their queued work may be writing to any tensor, even to one in the CPU's memory."""
    if (torch := sys.modules.get("torch")) and torch.cuda.is_initialized():
        for device in range(torch.cuda.device_count()):
            if torch._C._cuda_hasPrimaryContext(device):  # To wait for any other would take some of its memory.
                torch.cuda.synchronize(device)


def restore(saved: Any) -> None:
    if saved is None:
        return
    torch, (gpus, dtype, is_grad_enabled, threads) = sys.modules["torch"], saved
    if gpus:
        torch.cuda.init()  # Otherwise a seed that is waiting for that would replace these.
        (states, current), count = gpus, torch.cuda.device_count()
        torch.cuda.set_rng_state_all(states[:count])
        if 0 < current < count:  # Choosing one takes some of its memory, and the first is chosen anyway.
            torch.cuda.set_device(current)
    torch.set_default_dtype(dtype)
    torch.set_grad_enabled(is_grad_enabled)
    torch.set_num_threads(threads)
