"""Unpacks a `runtime_env`'s files, once for each program on each machine.

A worker that uses a folder has a shared lock on it until it ends, and whoever unpacks one removes those left unused.
"""

from __future__ import annotations

import contextlib
import fcntl
import io
import os
import re
import shutil
import tempfile
import time
import zipfile
from pathlib import Path
from typing import TYPE_CHECKING, Any

from upwell._core.errors import value_of
from upwell._core.process import RELOADED, attached, process
from upwell._installer import trees
from upwell._native import Capturer, TaskContext, make_private_folder, scratch_folder
from upwell._worker.startup import inventory, revisions
from upwell.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from collections.abc import Iterator, Sequence

    from upwell._core.process import Package
    from upwell._native import Session

_UNUSED_LIFETIME_S = 600
_RECHECK_S = 2.0
_TURN_GAP_S, _TURN_TRIES = 0.02, 1500
_OWN_NAME = re.compile(r"[0-9a-f]{32}-[0-9a-f]{32}(-\w+)?(\.gone)?")
"""Of a folder, its draft or its remains. The cache folder may be a folder that the user had already."""


class _InUse(dict[Path, int]):
    """Each folder with the descriptor of its lock."""

    def before_snapshot(self) -> list[int]:
        return list(self.values())

    def after_snapshot(self, *, is_restored: bool) -> None:
        for folder in list(self) if is_restored else ():
            os.close(self.pop(folder))
            _lock(folder)


_in_use = _InUse()
_identities: dict[Path, os.stat_result] = {}
process.snapshot_hooks.append(_in_use)
inventory.watch_for_removals(_in_use)


def folder_of(package: Package, job: str, session: Session, cache_folder: Path | None = None) -> str:
    """Puts back whatever has been cleaned away."""
    try:
        folder = (cache_folder or own_cache_folder()) / f"{job}-{package.first_digest}"
        while not ((is_whole := is_intact(folder)) and revisions.adopt(folder, package)):
            (payload,) = session.get([package.archive], None)
            if isinstance(archive := value_of(payload), str):
                raise FileNotFoundError(archive)
            _sweep(folder.parent)
            if not is_whole:
                with _turn_at(folder):
                    inventory.end_rest(folder)
                    if not is_intact(folder):
                        _unpack(archive, folder)
            revisions.add(folder, package, *_reloaded_in(archive))
    except (OSError, zipfile.BadZipFile) as error:
        raise RuntimeEnvSetupError(f"The files of a runtime_env could not be unpacked: {error}") from error
    return str(folder)


def is_intact(folder: Path) -> bool:
    return (_is_locked(folder) or _lock(folder)) and inventory.is_whole(folder)


def folders() -> list[Path]:
    return list(_in_use)


def cache_folders() -> list[str]:
    return sorted({str(folder.parent) for folder in _in_use})


def unpack_again(package: Package, job: str, session: Session, earlier_cache_folders: list[str]) -> set[str]:
    """For a checkpoint, which has kept its paths. Returns the cache folders whose names another user has taken here."""
    taken = set()
    for cache_folder in earlier_cache_folders:
        try:
            make_private_folder(cache_folder)
            folder_of(package, job, session, Path(cache_folder))
        except OSError:
            taken.add(cache_folder)
    return taken


def refuse_paths_into(taken: set[str], pickled: Sequence[Any]) -> None:
    """An actor whose pickle has a path into one of those cache folders would read whatever that user has put there.

    So this does not return then. Its node has it tried elsewhere, or replayed from further back.
    """
    assert process.actor is not None
    session = attached().session
    for cache_folder in sorted(taken):
        if any(re.search(re.escape(os.fsencode(os.path.basename(cache_folder))), piece) for piece in pickled):
            process.actor.warn(
                "taken", f"cannot be restored on node {session.node_id}, where another user has taken {cache_folder}."
            )
            while os.path.lexists(cache_folder):
                Capturer(session).report_unfit()
                time.sleep(_RECHECK_S)
            TaskContext(session).report_outdated()
            while True:  # Until the node kills this process, and starts another.
                time.sleep(_RECHECK_S)


def own_cache_folder() -> Path:
    """Not under TMPDIR, which may differ between machines, while an actor that moves keeps the paths that it has."""
    return Path(scratch_folder("/tmp", "packages"))


def _lock(folder: Path) -> bool:
    """Whether the folder is there. If so, it stays."""
    try:
        descriptor = os.open(folder, os.O_RDONLY)
    except FileNotFoundError:
        return False
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    if folder in _in_use:  # Another of that name, which has been removed.
        os.close(_in_use[folder])
    _in_use[folder], _identities[folder] = descriptor, os.fstat(descriptor)
    inventory.watch_native_code(_in_use)
    return _is_locked(folder)


def _is_locked(folder: Path) -> bool:
    with contextlib.suppress(KeyError, FileNotFoundError):
        return os.path.samestat(_identities[folder], os.stat(folder))
    return False


@contextlib.contextmanager
def _turn_at(folder: Path) -> Iterator[None]:
    """It only spares work, since a job's workers start together. So one that is frozen is not waited for for ever."""
    with contextlib.suppress(FileExistsError):  # `exist_ok` raises too, if another removes it at that moment.
        os.makedirs(sign := f"{folder}-turn")
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(FileNotFoundError):  # Another has just finished.
            stack.callback(os.close, descriptor := os.open(sign, os.O_RDONLY))
            for _ in range(_TURN_TRIES):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                time.sleep(_TURN_GAP_S)
        yield
        with contextlib.suppress(FileNotFoundError):
            os.rmdir(sign)


def _unpack(data: bytes, folder: Path) -> None:
    removed = inventory.removed(folder)
    draft = tempfile.mkdtemp(prefix=f"{folder.name}-", dir=folder.parent)
    try:
        with zipfile.ZipFile(io.BytesIO(data)) as archive:
            for info in archive.infolist():
                if info.filename.startswith(RELOADED) or info.filename.rstrip("/") in removed:
                    continue
                path = archive.extract(info, draft)
                if info.external_attr >> 16 & 0o100:
                    os.chmod(path, 0o700)
        trees.sync(draft)
        names = [os.path.relpath(path, draft) for path in Path(draft).rglob("*")]
        trees.move_missing(draft, str(folder))
        inventory.write(folder, names)
    finally:
        shutil.rmtree(draft, ignore_errors=True)


def _reloaded_in(data: bytes) -> tuple[revisions.Modules, revisions.Modules]:
    """As they were at first, and as they are now."""
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        names = [name.removeprefix(RELOADED) for name in archive.namelist() if name.startswith(RELOADED)]
        return {name: archive.read(name) for name in names}, {name: archive.read(RELOADED + name) for name in names}


def _sweep(cache_folder: Path) -> None:
    for folder in cache_folder.iterdir():
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            if _OWN_NAME.fullmatch(folder.name) and time.time() - folder.stat().st_mtime > _UNUSED_LIFETIME_S:
                descriptor = os.open(folder, os.O_RDONLY)
                stack.callback(os.close, descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                inventory.remove(folder)
                revisions.remove(folder)
                # Renamed first, so that a sweep that is cut short leaves nothing that looks whole.
                shutil.rmtree(folder.rename(folder.with_suffix(".gone")))
