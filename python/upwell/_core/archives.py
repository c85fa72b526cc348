"""Packs a `working_dir`, or an entry of `py_modules`, as a zip file. The same files always give the same bytes."""

from __future__ import annotations

import io
import os
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

from pathspec import GitIgnoreSpec

from upwell._core.process import RELOADED
from upwell.exceptions import RuntimeEnvSetupError

_LIMIT_BYTES = 512 << 20
_NEVER_PACKED = (".git/", ".venv/", "__pycache__/")
_IGNORE_FILES = (".gitignore", ".rayignore")


def path_of(source: Any) -> Path:
    if isinstance(source, ModuleType):
        source = next(iter(getattr(source, "__path__", ())), None) or source.__file__
    text = os.fspath(source)
    if "://" in text.removeprefix("file://"):
        raise NotImplementedError(f"Upwell does not support remote URIs in runtime_env, such as {text}.")
    return Path(os.path.abspath(os.path.expanduser(text.removeprefix("file://"))))


def build(
    path: Path, is_module: bool, excludes: tuple[str, ...], read: Callable[[Path], bytes] = Path.read_bytes
) -> bytes:
    """A module goes in under its own name. Of a working directory, only the contents do."""
    if path.suffix in (".zip", ".whl") and path.is_file():
        return path.read_bytes() if is_module else _without_top_folder(path)
    if not (path.is_dir() or (is_module and path.suffix == ".py")):
        raise ValueError(f"runtime_env names {path}, which must be a directory, a zip file or a Python module.")
    rules = [(path, GitIgnoreSpec.from_lines([*_NEVER_PACKED, *excludes]))]
    entries = list(_walk(path, rules)) if path.is_dir() else [path]
    if (size_bytes := sum(entry.stat().st_size for entry in entries)) > _LIMIT_BYTES:
        raise RuntimeEnvSetupError(
            f"{path} has {size_bytes >> 20} MiB, which exceeds the maximum size of {_LIMIT_BYTES >> 20} MiB. "
            "Leave files out with runtime_env['excludes']."
        )
    root, packed = path.parent if is_module else path, io.BytesIO()
    with zipfile.ZipFile(packed, "w") as archive:
        for entry in entries:
            info = zipfile.ZipInfo(entry.relative_to(root).as_posix() + "/" * entry.is_dir())
            info.external_attr = entry.stat().st_mode << 16
            archive.writestr(info, b"" if entry.is_dir() else read(entry))
    return packed.getvalue()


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


def _walk(folder: Path, rules: list[tuple[Path, GitIgnoreSpec]]) -> Iterator[Path]:
    for ignore_file in filter(Path.is_file, map(folder.joinpath, _IGNORE_FILES)):
        rules = [
            *rules,
            (folder, GitIgnoreSpec.from_lines(ignore_file.read_text("utf-8-sig", "surrogateescape").splitlines())),
        ]
    for entry in sorted(folder.iterdir()):
        if any(spec.match_file(entry.relative_to(base).as_posix() + "/" * entry.is_dir()) for base, spec in rules):
            continue
        if entry.name == "venv" and entry.is_dir() and not (entry / "__init__.py").exists():
            continue
        if entry.is_file():
            yield entry
        elif entry.is_dir() and not folder.resolve().is_relative_to(entry.resolve()):  # A link may lead upwards.
            yield entry
            yield from _walk(entry, rules)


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
