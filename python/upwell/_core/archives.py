"""Packs a `working_dir`, or an entry of `py_modules`, as a zip file. The same files always give the same bytes."""

from __future__ import annotations

import io
import os
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

from upwell._core import ignore_rules
from upwell._core.ignore_rules import Rule
from upwell._core.process import RELOADED
from upwell.exceptions import RuntimeEnvSetupError

LIMIT_BYTES = 512 << 20
_NEVER_PACKED = (".git/", ".venv/", "__pycache__/")
IGNORE_FILES = (".gitignore", ".rayignore")


def path_of(source: Any) -> Path:
    if isinstance(source, ModuleType):
        source = next(iter(getattr(source, "__path__", ())), None) or source.__file__
    text = os.fspath(source)
    if "://" in text.removeprefix("file://"):
        raise NotImplementedError(f"Upwell does not support remote URIs in runtime_env, such as {text}.")
    return Path(os.path.abspath(os.path.expanduser(text.removeprefix("file://"))))


def build(
    path: Path,
    is_module: bool,
    excludes: tuple[str, ...],
    read: Callable[[Path], bytes] = Path.read_bytes,
    wants: Callable[[Path], bool] = lambda _: True,
) -> bytes:
    """A module goes in under its own name. Of a working directory, only the contents do."""
    if path.suffix in (".zip", ".whl") and path.is_file():
        return path.read_bytes() if is_module else _without_top_folder(path)
    if not (path.is_dir() or (is_module and path.suffix == ".py")):
        raise ValueError(f"runtime_env names {path}, which must be a directory, a zip file or a Python module.")
    entries, size_bytes = [], 0
    for entry in entries_of(path, excludes, wants):
        entries.append(entry)
        if any("\ud800" <= it <= "\udfff" for it in entry.name):
            raise ValueError(
                f"{os.fsencode(entry)!r} cannot be sent, since its name is not UTF-8. Rename it, or leave it out by "
                "--exclude or runtime_env['excludes']."
            )
        if (size_bytes := size_bytes + entry.stat().st_size) > LIMIT_BYTES:
            raise RuntimeEnvSetupError(
                f"{path} has at least {size_bytes >> 20} MiB, which exceeds the maximum size of {LIMIT_BYTES >> 20} "
                "MiB. Leave files out with runtime_env['excludes']."
            )
    root, packed = path.parent if is_module else path, io.BytesIO()
    with zipfile.ZipFile(packed, "w") as archive:
        for entry in entries:
            info = zipfile.ZipInfo(entry.relative_to(root).as_posix() + "/" * entry.is_dir())
            info.external_attr = entry.stat().st_mode << 16
            archive.writestr(info, b"" if entry.is_dir() else read(entry))
    return packed.getvalue()


def names_in(archive: bytes) -> list[str]:
    with zipfile.ZipFile(io.BytesIO(archive)) as opened:
        return opened.namelist()


def checksums_of_modules(archive: bytes) -> dict[str, int]:
    with zipfile.ZipFile(io.BytesIO(archive)) as opened:
        modules = [info for info in opened.infolist() if info.filename.endswith(".py")]
        return {info.filename.removeprefix(RELOADED): info.CRC for info in modules}


def with_reloaded(archive: bytes, modules: dict[str, bytes]) -> bytes:
    packed, added = io.BytesIO(), {RELOADED + name: source for name, source in modules.items()}
    with zipfile.ZipFile(io.BytesIO(archive)) as old, zipfile.ZipFile(packed, "w") as new:
        for info in old.infolist():
            if info.filename not in added:
                new.writestr(info, old.read(info))
        for name, source in added.items():
            new.writestr(zipfile.ZipInfo(name), source)
    return packed.getvalue()


def entries_of(path: Path, excludes: tuple[str, ...], wants: Callable[[Path], bool] = lambda _: True) -> Iterator[Path]:
    """The files and folders that are packed, each folder ahead of what is in it."""
    return (
        _walk(path, [_rules_of(path, excludes), *([] for _ in IGNORE_FILES)], wants) if path.is_dir() else iter([path])
    )


def _rules_of(path: Path, excludes: tuple[str, ...]) -> list[Rule]:
    return ignore_rules.of_lines(path, map(os.fsencode, (*_NEVER_PACKED, *excludes)))


def _walk(folder: Path, chains: list[list[Rule]], wants: Callable[[Path], bool]) -> Iterator[Path]:
    """The rules of `excludes`, and those of each kind of file, are apart: none can keep what another leaves out."""
    own = [ignore_rules.of_file(it) if it.is_file() else [] for it in map(folder.joinpath, IGNORE_FILES)]
    chains = [outer + inner for outer, inner in zip(chains, [[], *own], strict=True)]
    for entry in filter(wants, sorted(folder.iterdir())):
        is_folder = entry.is_dir()
        if any(ignore_rules.ignore(rules, entry, is_folder=is_folder) for rules in chains):
            continue
        if entry.name == "venv" and is_folder and not (entry / "__init__.py").exists():
            continue
        if entry.is_file():
            yield entry
        elif is_folder and not folder.resolve().is_relative_to(entry.resolve()):  # A link may lead upwards.
            yield entry
            yield from _walk(entry, chains, wants)


def joined(first: bytes, second: bytes | None, is_wanted: Callable[[str], bool]) -> bytes:
    """Those entries of the first whose names are wanted, and all of the second's, which go ahead of any namesakes."""
    packed = io.BytesIO()
    with zipfile.ZipFile(packed, "w") as archive:
        for data in filter(None, [second, first]):
            with zipfile.ZipFile(io.BytesIO(data)) as opened:
                for info in opened.infolist():
                    if data is second or (info.filename not in archive.NameToInfo and is_wanted(info.filename)):
                        archive.writestr(info, opened.read(info))
    return packed.getvalue()


def excluder(path: Path, excludes: tuple[str, ...]) -> Callable[..., bool]:
    """Tells whether they leave out a path within that folder, or a folder above it."""
    rules = _rules_of(path, excludes)

    def is_excluded(entry: Path, *, is_folder: bool) -> bool:
        if entry == path:
            return False
        return ignore_rules.ignore(rules, entry, is_folder=is_folder) or is_excluded(entry.parent, is_folder=True)

    return is_excluded


def _without_top_folder(path: Path) -> bytes:
    with zipfile.ZipFile(path) as original:
        tops = {"".join(name.partition("/")[:2]) for name in original.namelist()} - {"__MACOSX/"}
        if len(tops) != 1 or not (top := tops.pop()).endswith("/"):
            return path.read_bytes()
        packed = io.BytesIO()
        with zipfile.ZipFile(packed, "w") as archive:
            for info in original.infolist():
                if info.filename.startswith(top) and info.filename != top:
                    data, info.filename = original.read(info), info.filename.removeprefix(top)
                    archive.writestr(info, data)
    return packed.getvalue()
