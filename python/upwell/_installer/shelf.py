"""The folder in which a machine keeps its environments, each under the name of its lock.

An environment is filled as a draft, and then renamed. Whoever uses one has a shared `flock` on it, which also tells
systemd's cleaner to leave it alone.
"""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
import re
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from upwell._installer import trees
from upwell._installer.drafts import ANYWHERE, Draft, nodes_packages
from upwell._installer.tools import Shell

_MANIFEST = "upwell.json"
_OWN_NAME = re.compile(r"([0-9a-f]{32})(\.turn|\.draft-\w+)?")
_UNUSED_LIFETIME_S = 3 * 24 * 3600
_MAX_UNUSED = 8
_GRACE_S = 600
"""For the time between a build and its first worker, and between a fork server's workers."""


@contextlib.contextmanager
def turn_at(folder: Path, *, waits: bool = True) -> Iterator[None]:
    """One process at a time builds an environment or removes it."""
    path = folder.with_suffix(".turn")
    while True:
        with open(path, "w") as file:
            fcntl.flock(file, fcntl.LOCK_EX | (0 if waits else fcntl.LOCK_NB))
            if os.fstat(file.fileno()).st_nlink:  # Or else the last to have it has removed it.
                try:
                    yield
                finally:
                    path.unlink(missing_ok=True)
                return


@contextlib.contextmanager
def draft_for(folder: Path, shell: Shell) -> Iterator[Draft]:
    """During a turn at that folder."""
    for remains in folder.parent.glob(f"{folder.name}.draft-*"):
        shutil.rmtree(remains, ignore_errors=True)
    scratch = Path(tempfile.mkdtemp(prefix=f"{folder.name}.draft-", dir=folder.parent))
    try:
        (draft := scratch / "draft").mkdir(0o700)
        yield Draft(draft, scratch, shell)
    finally:
        shutil.rmtree(scratch, ignore_errors=True)


def publish(draft: Draft, folder: Path, borrowed: dict[str, str]) -> None:
    """During a turn at that folder. If that is there but not whole, it may be in use, and so is mended in place."""
    draft.point_scripts_at(folder, was=ANYWHERE)
    manifest = json.dumps({"borrowed": borrowed, "files": trees.files_in(str(draft.folder))})
    (draft.folder / _MANIFEST).write_text(manifest)
    trees.sync(str(draft.folder))
    (folder / _MANIFEST).unlink(missing_ok=True)
    if folder.exists():
        (draft.folder / _MANIFEST).rename(last := draft.scratch / _MANIFEST)
        trees.move_missing(str(draft.folder), str(folder))
        last.rename(folder / _MANIFEST)
    else:
        draft.folder.rename(folder)
    os.utime(folder)


def is_whole(folder: Path) -> bool:
    """Whether it has all its files, and the node all the packages that it borrows. If so, it stays for a while."""
    try:
        manifest = json.loads((folder / _MANIFEST).read_bytes())
        os.utime(folder)
    except (OSError, ValueError):
        return False
    versions = {name: it.version for name, it in nodes_packages().items()}
    has_files = all(os.path.lexists(f"{folder}/{name}") for name in manifest["files"])
    return has_files and manifest["borrowed"].items() <= versions.items()


def sweep(shelf: Path) -> None:
    """Removes what builders have left as they died, and the environments that have lain unused for longest."""
    unused = []
    for entry in shelf.iterdir():
        if found := _OWN_NAME.fullmatch(entry.name):
            with contextlib.suppress(OSError), turn_at(shelf / found[1], waits=False):
                if found[2]:
                    shutil.rmtree(entry)
                elif _is_unused(entry):
                    unused.append((time.time() - entry.stat().st_mtime, entry))
    for place, (age_s, folder) in enumerate(sorted(unused)):
        if age_s > (_UNUSED_LIFETIME_S if place < _MAX_UNUSED else _GRACE_S):
            with contextlib.suppress(OSError), turn_at(folder, waits=False):
                if _is_unused(folder) and time.time() - folder.stat().st_mtime > _GRACE_S:
                    # Renamed first, so that a sweep that is cut short leaves nothing that looks whole.
                    shutil.rmtree(folder.rename(folder.with_suffix(".draft-gone")))


def _is_unused(folder: Path) -> bool:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.utime(folder)
        return False
    finally:
        os.close(descriptor)
    return True
