"""Who may have made a directory that a program's workers are to enter, or to import from."""

from __future__ import annotations

import contextlib
import os
import stat

from upwell._core.recording import unrecorded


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
