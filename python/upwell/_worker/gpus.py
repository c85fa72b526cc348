"""Shows a worker only the GPUs that its task or actor was given, and says when a replay has computed on them."""

import os
from collections.abc import Callable

from upwell._native import Run
from upwell._process import attached, process
from upwell._recording import unrecorded

_VARIABLE = "CUDA_VISIBLE_DEVICES"
# Read as the template starts, before any program's `env_vars` apply.
_NODES_DEVICES = [device for device in os.environ.get(_VARIABLE, "").split(",") if device]
_DEVICE_FILES = "/dev/nvidia", "/dev/kfd"

_has_replayed = False


def use(indices: list[int]) -> None:
    """The indices count among the devices that the node itself can see. The process ends with this job."""
    process.gpu_ids = [_NODES_DEVICES[index] if index < len(_NODES_DEVICES) else index for index in indices]


def show() -> None:
    """Follows the program's `env_vars`, which may ask to see every device."""
    if process.gpu_ids and not os.environ.get(f"RAY_EXPERIMENTAL_NOSET_{_VARIABLE}"):
        os.environ[_VARIABLE] = ",".join(map(str, process.gpu_ids))


def note_call(run: Run, class_name: str, cure: Callable[[], str]) -> None:
    """An actor's weights may differ in their last bits though its replies do not, and no comparison would show it."""
    global _has_replayed
    if _has_replayed and not run.finished and _is_device_open():
        warning = (
            f"The actor {class_name} was recovered by running calls again on a GPU, so the last bits of its state may "
            f"differ from before. {cure()}"
        )
        attached().session.warn_once(run.driver, f"gpu:{class_name}", warning)
    _has_replayed = run.finished


def _is_device_open() -> bool:
    with unrecorded():
        paths = [os.path.realpath(f"/proc/self/fd/{descriptor}") for descriptor in os.listdir("/proc/self/fd")]
    return any(path.startswith(_DEVICE_FILES) for path in paths)
