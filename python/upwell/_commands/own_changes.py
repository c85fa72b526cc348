"""Tells what a submitted script has changed in the folders that were sent with it from what others have edited."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

from upwell._core import environments
from upwell._core.process import Program
from upwell._core.recording import excused, replayed, site_of, unrecorded
from upwell._native import Nondeterminism
from upwell._worker.effects.processes import child_changes
from upwell._worker.replay import made

_Versions = dict[str, tuple[int, int]]
"""The time of change and the size of each file and folder."""


class OwnChanges:
    """Its own calls and its commands are followed. Its forks and tasks are not, so from the first of those on, any
    change counts as its own."""

    def __init__(self, program: Program) -> None:
        self._job, self._keys = program.job, list(program.submitter.packages) if program.submitter else []
        self._paths: set[str] = set()
        self._trees: set[str] = set()
        """What has been moved, copied or removed, with all that is in it."""
        self._versions: dict[str, _Versions] | None = None
        """By folder, once others may act for it."""
        if self._keys:
            folders = [*(it[0] for it in self._keys), os.getcwd()]
            self._folders = tuple({os.path.join(form(it), "") for it in folders for form in (str, os.path.realpath)})
            made.on_change, made.on_delegation = self._note, self.note_delegation
            os.register_at_fork(before=self.note_delegation)
            if not Nondeterminism.has_net():
                self.note_delegation()

    def _note(self, path: str, is_tree: bool) -> None:
        if (path + os.sep).startswith(self._folders):
            (self._trees if is_tree else self._paths).add(path)

    @excused
    def note_delegation(self) -> None:
        if self._versions is None:
            self._versions = {}
            read = {it[1] for it in environments.uploaded if it[0] == self._job}
            for path, _, excludes in self._keys:
                if Path(path) not in read:
                    site = site_of("versions", path, excludes)
                    self._versions.setdefault(path, {}).update(replayed(site, lambda: _versions_of(path, excludes)))  # noqa: B023
            if not self._versions:  # All have been read.
                made.on_change = None

    @unrecorded()
    def within(self, folder: Path, excludes: tuple[str, ...], *, is_shared: bool) -> tuple[set[Path], set[Path]]:
        """The single entries, and the trees."""
        made.unsynced()
        child_changes.note_logs()
        paths = self._paths.copy()
        if is_shared and (before := (self._versions or {}).get(str(folder))) is not None:
            paths.update(path for path, _ in before.items() ^ _versions_of(str(folder), excludes).items())
        real = folder.resolve()

        def inside(noted: set[str]) -> set[Path]:
            return {
                folder / Path(it).relative_to(top)
                for top in (folder, real)
                for it in noted
                if Path(it).is_relative_to(top)
            }

        trees = self._trees.copy()
        is_replaced = any(top.is_relative_to(it) for top in (folder, real) for it in trees)
        return inside(paths), {folder} if is_replaced else inside(trees)


@unrecorded()
def _versions_of(path: str, excludes: tuple[str, ...]) -> _Versions:
    from upwell._core import archives

    versions = {}
    with contextlib.suppress(OSError):
        for entry in archives.entries_of(Path(path), excludes):
            with contextlib.suppress(OSError):
                status = entry.stat()
                versions[str(entry)] = (0, 0) if entry.is_dir() else (status.st_ctime_ns, status.st_size)
    return versions
