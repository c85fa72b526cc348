"""Well-known functions that read a file by its name, in native code. A replay gives them a copy of what it held."""

from __future__ import annotations

import contextlib
import functools
import os
import tempfile
from collections.abc import Iterator
from types import FrameType
from typing import Any

from upwell._core.recording import Exemption, unrecorded
from upwell._native import Nondeterminism
from upwell._worker.effects.files import opening, questions
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.sites import Author
from upwell._worker.replay import disks, native_reads, outside, owned

_READERS = {
    "safetensors.numpy": "load_file",
    "safetensors.torch": "load_file",
    "torch.export": "load",
    "pyarrow.csv": "read_csv",
    "pyarrow.json": "read_json",
    "pyarrow.parquet": "read_table read_metadata read_schema",
    "pyarrow.parquet:ParquetFile": "__init__",
    "pyarrow.feather": "read_table read_feather",
    "mujoco:MjModel": "from_xml_path from_binary_path",
}

_MIRROR = ".upwell-mirror"
"""The input log knows a path below this by the rest of it: see `crates/recorder/src/files/native.rs`."""

_Past = bytes | dict[str, bytes | None]
"""What a file held, or each file within a folder. None stands for what it holds now."""


def install() -> None:
    questions.replace_all(_READERS, _reading)
    questions.replace_all({"pyarrow.dataset": "dataset"}, _listing)
    when_imported("pyarrow.parquet", _record_writers)


def _local_path(argument: Any, keywords: dict[str, Any]) -> str | None:
    path = outside.path_of(argument) if keywords.get("filesystem") is None else None
    return None if not path or ":/" in path or os.fsdecode(argument).startswith("~") else path


def _reading(real: Any, name: str) -> Any:
    place = int(name == "__init__")

    def read(*args: Any, **keywords: Any) -> Any:
        path = _local_path(args[place], keywords) if args[place:] else None
        asker = outside.asker() if path else None
        past = _past_of(*asker, path, may_be_folder=name == "read_table") if path and asker else None
        if not path or not asker or (past is None and not disks.exists(path)):  # It may be a pattern.
            return real(*args, **keywords)
        if past is None:
            with _reading_on(name):
                return real(*args[:place], owned.follow(args[place], path), *args[place + 1 :], **keywords)
        with _copy_of(path, past) as copy, _reading_on(name):
            return real(*args[:place], copy, *args[place + 1 :], **keywords)

    return read


@contextlib.contextmanager
def _reading_on(name: str) -> Iterator[None]:
    """A model names other files, so what its library reads is left to interception."""
    with native_reads.openings_ignored():
        if name == "from_xml_path":
            Nondeterminism.set_exemption(Exemption.NONE)
        yield


def _past_of(frame: FrameType, author: Author, path: str, *, may_be_folder: bool = False) -> _Past | None:
    """None unless it has changed."""
    names, present = _files_within(frame, author, path) if may_be_folder else (None, None)
    if names is not None:
        contents: Any = {name: _past_of(frame, author, os.path.join(path, name)) for name in names}
        return None if names == present and set(contents.values()) <= {None} else contents
    try:
        return opening.past_contents(frame, author, path)
    except OSError:  # The library has an error of its own for that.
        return None


def _files_within(frame: FrameType, author: Author, path: str) -> tuple[list[str] | None, list[str] | None]:
    """The first time, and now. None unless it is a folder."""
    if not questions.is_logged(path, author):
        return None, None
    with unrecorded():
        found = (os.path.join(folder, name) for folder, _, names in os.walk(path, followlinks=True) for name in names)
        present = sorted(os.path.relpath(each, path) for each in found) if os.path.isdir(path) else None
    return outside.observe(sites.at(frame, "files within", path), lambda: present), present


def _listing(real: Any, _name: str) -> Any:
    """A data set reads its files later, and perhaps in another task. So only their names are recorded."""

    def dataset(*args: Any, **keywords: Any) -> Any:
        path = _local_path(args[0], keywords) if len(args) == 1 else None
        asker = outside.asker() if path else None
        names, present = _files_within(*asker, path) if path and asker else (None, None)
        if names is None or names == present:
            return real(*args, **keywords)
        folder, hidden = os.fsdecode(args[0]), keywords.pop("ignore_prefixes", None)
        hidden = (".", "_") if hidden is None else tuple(hidden)
        shown = [name for name in names if not any(part.startswith(hidden) for part in name.split(os.sep))]
        keywords["partition_base_dir"] = keywords.get("partition_base_dir") or folder
        return real([os.path.join(folder, name) for name in shown], **keywords)

    return dataset


def _record_writers(parquet: Any) -> None:
    """One is given an open file in place of a name, so that its writes are recorded as any others are."""
    real = parquet.ParquetWriter.__init__

    def begin(self: Any, where: Any, schema: Any, filesystem: Any = None, *args: Any, **keywords: Any) -> None:
        if not _local_path(where, {"filesystem": filesystem}) or not (asker := outside.asker()):
            return real(self, where, schema, filesystem, *args, **keywords)  # type: ignore[no-any-return]
        file = open(where, "wb", opener=functools.partial(opening.open_descriptor, *asker))  # noqa: SIM115
        real(self, file, schema, None, *args, **keywords)
        self.where, self.file_handle = where, file

    sites.replace(parquet.ParquetWriter, "__init__", begin)


@contextlib.contextmanager
def _copy_of(path: str, past: _Past) -> Iterator[str]:
    """It lies among links to the file's neighbours, and to those of its folders, since it may name them."""
    with unrecorded():
        root = tempfile.TemporaryDirectory()
        real, mirror = os.sep, os.path.join(root.name, _MIRROR)
        for part in os.path.normpath(path).split(os.sep)[1:]:
            os.makedirs(mirror, exist_ok=True)
            with contextlib.suppress(OSError):
                for name in set(os.listdir(real)) - {part}:
                    os.symlink(os.path.join(real, name), os.path.join(mirror, name))
            real, mirror = os.path.join(real, part), os.path.join(mirror, part)
        _fill(mirror, path, past)
    try:
        yield mirror
    finally:
        with unrecorded():
            root.cleanup()


def _fill(copy: str, path: str, past: _Past | None) -> None:
    os.makedirs(copy if isinstance(past, dict) else os.path.dirname(copy), exist_ok=True)
    if isinstance(past, dict):
        for name, content in past.items():
            _fill(os.path.join(copy, name), os.path.join(path, name), content)
    elif past is None:
        os.symlink(path, copy)
    else:
        with open(copy, "wb") as file:
            file.write(past)
