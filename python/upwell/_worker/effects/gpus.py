"""Shows a worker only the GPUs that its task or actor was given, keeps their indices through a recovery, and says when
a replay has computed on them."""

import array
import contextlib
import os
from collections.abc import Callable, Container

from upwell._core import procfs
from upwell._core.process import attached, process
from upwell._core.recording import site_of, unrecorded
from upwell._core.switches import is_on
from upwell._native import Caller, Recorder, Run, Session

_VARIABLE = "CUDA_VISIBLE_DEVICES"


def _listed_devices() -> list[str]:
    return [device for device in os.environ.get(_VARIABLE, "").replace(" ", "").split(",") if device]


_devices = _listed_devices()
"""The node's, since this is read as the template starts, unless the program's `env_vars` list others."""
_DEVICE_FILES = "/dev/nvidia", "/dev/kfd"
are_present = any(map(os.path.exists, ("/dev/nvidiactl", "/dev/kfd")))
"""Whether this machine has any, which code may use without having reserved one."""
_FIRST_INDICES = site_of("gpus")

_has_replayed = False
_given: list[int] = []
"""The indices of the work item's devices on this node."""
_indices: list[int] = []
"""By which the work item knows its devices, among those that the node itself can see."""
_order: list[int] = []
"""All of those devices, in an order that puts the work item's at these indices, if they are not there anyway."""


def use(indices: list[int]) -> None:
    """A process has the same for life."""
    if indices != _given:
        _given[:] = _indices[:] = indices
        process.gpu_ids = _names(indices)


def _names(indices: list[int]) -> list[int | str]:
    return [_devices[index] if index < len(_devices) else index for index in indices]


def save() -> bytes:
    return array.array("I", _indices).tobytes()


def keep(session: Session, saved: bytes) -> None:
    """An actor's state may name its devices by the indices that they had. Call it before any user code."""
    former = array.array("I", saved).tolist()
    if not _indices or not former or former == _indices:
        return
    devices = Caller(session).keep_gpus(former)
    own, others = devices[: len(former)], iter(devices[len(former) :])
    use(own or _indices)
    if own != former and max(former) < len(devices):
        _indices[:] = former
        _order[:] = [own[former.index(index)] if index in former else next(others) for index in range(len(devices))]


def keep_from_history(session: Session) -> None:
    if saved := _indices and Recorder.recall(_FIRST_INDICES):
        keep(session, saved)
    elif _indices:
        Recorder.record(_FIRST_INDICES, save())


def show(variables: Container[str]) -> None:
    """Follows the program's `env_vars`, which may list the devices to choose from, or ask to see every device."""
    if _given and _VARIABLE in variables:
        _devices[:] = _listed_devices()
        if max(_given + _order) >= len(_devices):
            _order.clear()
        # As on Ray, it has all of a list that is too short.
        process.gpu_ids = _names(_given) if max(_given) < len(_devices) else [*_devices]
    is_limited = process.gpu_ids or is_on("RAY_ACCEL_ENV_VAR_OVERRIDE_ON_ZERO")
    if is_limited and not is_on(f"RAY_EXPERIMENTAL_NOSET_{_VARIABLE}"):
        os.environ[_VARIABLE] = ",".join(map(str, process.gpu_ids))
    elif _order:
        os.environ[_VARIABLE] = ",".join(map(str, _names(_order)))
        process.gpu_ids = _names(_indices)


def is_in_use() -> bool:
    return bool(process.gpu_ids) or (are_present and _is_device_open())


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
        for descriptor in procfs.descriptors():
            with contextlib.suppress(OSError):  # It has been closed since.
                if os.readlink(procfs.link_to(descriptor)).startswith(_DEVICE_FILES):
                    return True
    return False
