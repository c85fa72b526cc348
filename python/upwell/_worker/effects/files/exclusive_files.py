"""The exclusive creation of a file or a folder. Its creator marks it, for a rival that has died in the act."""

from __future__ import annotations

import contextlib
import errno
import os
from os import getxattr, lstat, setxattr
from typing import Any

from upwell._core.process import attached, thread
from upwell._core.recording import unrecorded
from upwell._worker.replay import disks, entropy
from upwell._worker.replay.outside import Request

_CREATOR = "user.upwell.creator"


def is_taken(name: Any, dir_fd: int | None, *, is_folder: bool = False) -> bool:
    """If so, the creation must end in a `refusal`. The name may be free by the time that this has been saved, but a
    recovery would not know that its lost attempt could have created it."""
    with unrecorded(), contextlib.suppress(OSError, ValueError, TypeError):
        bare = (given := os.fsdecode(name)).rstrip(os.sep)
        return (is_folder or bare == given) and bool(lstat(bare, dir_fd=dir_fd))
    return False


def refusal(name: Any) -> OSError:
    return FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), os.fspath(name))


def begin(request: Request, path: str, *, is_refused: bool) -> bool:
    """Ahead of an `open`. Returns whether an attempt that died in the act had created the file already."""
    was_begun = request.was_begun = request.was_begun and bool(request.intent)  # If not, that one was refused.
    was_begun |= request.begin("" if is_refused or disks.exists(path) else entropy.real_urandom(16).hex())
    return bool(was_begun and request.intent and is_own(path, request.intent))


def is_own(path: str, token: object) -> bool:
    """Whether the lost attempt with this token has created it. Of two that have died together, only one is told so."""
    if not disks.exists(path):
        return False
    with unrecorded(), contextlib.suppress(OSError):
        if not mark(path, token):
            return getxattr(path, _CREATOR) == str(token).encode()
    if not disks.is_folder(path):
        _warn_of_claim(path)
    return True


def mark(file: str | int, token: object) -> bool:
    """Returns whether it could. The file may have a mark already, or its file system no attributes."""
    with contextlib.suppress(OSError):
        setxattr(file, _CREATOR, str(token).encode(), os.XATTR_CREATE)
        return True
    return False


def _warn_of_claim(path: str) -> None:
    if thread.run:
        warning = (
            f"{thread.label} was recovered after a failure, and had been about to create {path}. It goes on as if it "
            "had, though another may have done so."
        )
        attached().session.warn_once(thread.run.driver, f"claims:{thread.label}", warning)
