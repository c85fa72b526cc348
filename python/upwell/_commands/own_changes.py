"""Tells what a submitted script has changed in the folders that were sent with it from what others have edited."""

from __future__ import annotations

import contextlib
import os
import sys
from pathlib import Path
from typing import Any

from upwell._core import environments
from upwell._core.process import Program
from upwell._core.recording import exempted, replayed, site_of, unrecorded
from upwell._native import Nondeterminism
from upwell._worker.effects.processes import child_changes
from upwell._worker.replay import made

_Versions = dict[str, tuple[int, int]]
"""The time of change and the size of each file and folder."""
_PLACES: dict[str, tuple[int, ...]] = dict.fromkeys(
    ("open", "os.mkdir", "os.remove", "os.rmdir", "os.truncate", "shutil.rmtree"), (0,)
)
_PLACES |= {"os.rename": (0, 1), "os.link": (1,), "os.symlink": (1,)}
"""Of the paths that each audited event changes, among its arguments."""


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
            sys.addaudithook(_audit)
            made.on_change, made.on_delegation = self._note, self.note_delegation
            os.register_at_fork(before=self.note_delegation)
            if not Nondeterminism.has_interception():
                self.note_delegation()

    def _note(self, path: str, is_tree: bool) -> None:
        (self._trees if is_tree else self._paths).add(path)

    @exempted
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
    def within(
        self, folder: Path, sent: list[Path], excludes: tuple[str, ...], *, is_shared: bool
    ) -> tuple[set[Path], set[Path]]:
        """The single entries, and the trees. Those that were `sent` may be links that lead out of the folder."""
        made.unsynced()
        child_changes.note_logs()
        paths = self._paths.copy()
        if is_shared and (before := (self._versions or {}).get(str(folder))) is not None:
            paths.update(path for path, _ in before.items() ^ _versions_of(str(folder), excludes).items())
        tops = [(folder, folder), *((_real(it), it) for it in (folder, *filter(Path.is_symlink, sent)))]

        def inside(noted: set[str], *, are_trees: bool) -> set[Path]:
            forms = {form for it in map(Path, noted) for form in (it, _real(it), _real(it.parent) / it.name)}
            found = {name / it.relative_to(top) for top, name in tops for it in forms if it.is_relative_to(top)}
            return found | {name for top, name in tops if are_trees and not forms.isdisjoint(top.parents)}

        return inside(paths, are_trees=False), inside(self._trees.copy(), are_trees=True)


def _real(path: Path) -> Path:
    """`resolve` raises at a loop of links."""
    return Path(os.path.realpath(path))


def _audit(event: str, arguments: tuple[Any, ...], places: Any = _PLACES, has_ended: Any = sys.is_finalizing) -> None:
    """For what no shim sees, as within `unrecorded`. A hook outlives our globals."""
    if event not in places or has_ended() or (event == "open" and not arguments[2] & (os.O_WRONLY | os.O_RDWR)):
        return
    with contextlib.suppress(OSError, TypeError):  # It is a descriptor, or there is no working directory.
        paths = [os.path.abspath(os.fsdecode(arguments[it])) for it in places[event]]
        has_dir_fd = event not in ("open", "os.truncate") and type(arguments[-1]) is int and arguments[-1] >= 0
        if not has_dir_fd:
            made.note_changes(paths, are_trees=event in ("os.rename", "shutil.rmtree"))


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
