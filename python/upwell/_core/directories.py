"""The directory in which a program's workers open relative paths, and who may have made it."""

from __future__ import annotations

import contextlib
import os
import stat

from upwell._core.process import process
from upwell._core.recording import unrecorded


def follow_script() -> None:
    """Ahead of a submission. Its work begins in the script's present directory, unless it has a `working_dir`."""
    try:
        here = os.getcwd()
    except OSError:  # It has been removed.
        return
    if not (attachment := process.attachment) or (program := attachment.program).environment.working_dir:
        return
    later = "" if here in (program.directory, process.stray_directory) else here
    if later != program.later_directory:
        owners = tuple(sorted(planters(here).union(program.directory_owners)))
        program = program.changed(later_directory=later, directory_owners=owners)
        process.attachment = attachment._replace(program=program)


@unrecorded()
def planters(entry: str) -> set[int]:
    """The users, but for root, who own a part of this path that lies in a folder where all may write."""
    owners = set()
    while (parent := os.path.dirname(entry)) != entry:
        with contextlib.suppress(OSError):
            if os.stat(parent).st_mode & stat.S_IWOTH:
                owners.add(os.lstat(entry).st_uid)
        entry = parent
    return owners - {0}
