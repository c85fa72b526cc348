"""Has a task's worker die at one place in its code."""

import contextlib
import os

from support import until
from upwell._core.recording import _Unrecorded


def pause_once(folder):
    """Until the test has killed its worker. It is hidden as the engine's own reads are."""
    with _Unrecorded():
        with contextlib.suppress(FileExistsError):
            (folder / "pid").symlink_to(str(os.getpid()))
        until((folder / "killed").exists)


def kill_paused(folder):
    until((folder / "pid").is_symlink)
    os.kill(int(os.readlink(folder / "pid")), 9)
    (folder / "killed").touch()
