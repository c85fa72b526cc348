"""Shows a worker only the GPUs that its task or actor was given."""

import os

from upwell._process import process

_VARIABLE = "CUDA_VISIBLE_DEVICES"
# Read as the template starts, before any program's `env_vars` apply.
_NODES_DEVICES = [device for device in os.environ.get(_VARIABLE, "").split(",") if device]


def use(indices: list[int]) -> None:
    """The indices count among the devices that the node itself can see. The process ends with this job."""
    process.gpu_ids = [_NODES_DEVICES[index] if index < len(_NODES_DEVICES) else index for index in indices]


def show() -> None:
    """Follows the program's `env_vars`, which may ask to see every device."""
    if process.gpu_ids and not os.environ.get(f"RAY_EXPERIMENTAL_NOSET_{_VARIABLE}"):
        os.environ[_VARIABLE] = ",".join(map(str, process.gpu_ids))
