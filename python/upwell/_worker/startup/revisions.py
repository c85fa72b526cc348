"""The modules of a `runtime_env` that its driver has edited and reloaded.

All revisions share one folder, so that tasks keep what they have written there. It has the latest modules, as the
driver's own folder has. Each revision's lie in a file beside it, and a worker imports those of its own.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import pickle
from pathlib import Path

from upwell._core.process import Package
from upwell._core.recording import exempted, unrecorded
from upwell._core.sources import importer

Modules = dict[str, bytes]
"""Their sources, by their paths within the folder."""

_FIRST = "0"
"""The revision that has the first source of each module that any other has replaced."""

_own: dict[Path, Modules] = {}


def adopt(folder: Path, package: Package) -> bool:
    """Has this process import that revision. Returns whether it is there."""
    _own[folder] = _read(folder, package.revision) if package.revision else {}
    return bool(_own[folder]) or not package.revision


def add(folder: Path, package: Package, first: Modules, revised: Modules) -> None:
    """After any unpacking, which may have put back older modules than the latest."""
    with open(folder.with_suffix(".revisions"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if package.revision:
            _write(folder, _file_of(folder, _FIRST), pickle.dumps(_read(folder, _FIRST) | first))
        known = {it.suffix.removeprefix(".revision-") for it in folder.parent.glob(f"{folder.name}.revision-*")}
        latest = max({*known, package.revision or _FIRST}, key=lambda it: int(it.partition("-")[0]))
        for name, source in (revised if latest == package.revision else _read(folder, latest)).items():
            with contextlib.suppress(FileNotFoundError):  # The program has removed it.
                _write(folder, module := folder / name, source, module.stat().st_mode)
                for compiled in module.parent.glob(f"__pycache__/{module.stem}.*.pyc"):
                    compiled.unlink()
        if package.revision:
            _write(folder, _file_of(folder, package.revision), pickle.dumps(revised))


def remove(folder: Path) -> None:
    for file in folder.parent.glob(f"{folder.name}.revision*"):
        file.unlink()


@exempted
@unrecorded()
def _sources() -> dict[str, bytes]:
    modules = {folder: _read(folder, _FIRST) | own for folder, own in _own.items()}
    return {f"{folder}/{name}": source for folder in modules for name, source in modules[folder].items()}


def _file_of(folder: Path, revision: str) -> Path:
    return folder.with_suffix(f".revision-{revision}")


def _read(folder: Path, revision: str) -> Modules:
    try:
        modules: Modules = pickle.loads(_file_of(folder, revision).read_bytes())
    except FileNotFoundError:
        return {}
    return modules


def _write(folder: Path, file: Path, contents: bytes, mode: int = 0o600) -> None:
    with open(folder.with_suffix(".revisions-draft"), "wb") as draft:
        draft.write(contents)
        draft.flush()
        os.fchmod(draft.fileno(), mode)
        os.fsync(draft)
    os.rename(draft.name, file)


importer.revised = _sources
