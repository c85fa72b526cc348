"""Keeps a savepoint for noise from cutting a step off from its scratch files.

A replay from the beginning makes such a file again. A restored step finds it as it was at the death: gone, or with what
was to be written later.
"""

from __future__ import annotations

import os
from typing import TYPE_CHECKING

from upwell._native import Noise
from upwell._recording import unrecorded
from upwell._worker.inputs import disks

if TYPE_CHECKING:
    from upwell._native import Run

_MAX_CANDIDATES = 256


@unrecorded()
def is_in_use(run: Run) -> bool:
    """Whether it has a temporary file or folder, or a file that native code has begun afresh, and so may again."""
    files = [*disks.creations_of(run.id).items(), *Noise.written()]
    return any(is_scratch and disks.exists(path) for path, is_scratch in files)


def candidates(run: Run) -> list[str]:
    """Only its removal would show that any other file of the step's was one."""
    paths = [*disks.creations_of(run.id), *(os.path.abspath(path) for path, _ in Noise.written())]
    return list(filter(disks.exists, paths[-_MAX_CANDIDATES:]))
