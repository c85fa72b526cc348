"""A submitted script runs on a node, which may not have its submitter's folders, or may have others at their paths.

So the folders of each `runtime_env` that its source spells out are sent with it.
"""

from __future__ import annotations

import ast
import contextlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from upwell._core import environments
from upwell._core.process import Attachment, Package, Program, Submitter, process
from upwell._core.recording import unrecorded
from upwell._core.sources import importer
from upwell._native import Recorder
from upwell.exceptions import RuntimeEnvSetupError

_KEYS = "working_dir", "py_modules"


def send_folders(sources: Iterable[bytes], attachment: Attachment) -> Submitter | None:
    if not (sources := [source for source in sources if any(key.encode() in source for key in _KEYS)]):
        return None
    from upwell._core import archives

    directory = attachment.program.directory
    submitter = Submitter({}, {directory: place_of(directory)})
    for fields in (fields for source in sources for fields in _literal_fields(source)):
        excludes = tuple(_strings(fields.get("excludes")))
        named = [(text, key == "py_modules") for key in _KEYS for text in _strings(fields.get(key))]
        for text, is_module in named:
            # The script is told if it comes to use one that could not be sent.
            with contextlib.suppress(OSError, ValueError, NotImplementedError, RuntimeEnvSetupError):
                path = archives.path_of(text)
                archive = archives.build(path, is_module, excludes)
                submitter.packages[str(path), is_module, excludes] = environments.store(archive, attachment)
                submitter.places[str(path)] = place_of(os.fspath(path))
    return submitter


def as_submitted(
    path: Path, source: Any, is_module: bool, excludes: tuple[str, ...], program: Program
) -> tuple[Path, Package | None]:
    """What a submitted script means by this path, and the submitter's files if this machine has others there."""
    from upwell._worker.replay import made

    if process.stray_directory == os.getcwd() and not made.is_recent(str(path)):
        is_relative = isinstance(source, str | os.PathLike) and not os.path.isabs(os.path.expanduser(source))
        if is_relative or path == Path.cwd():
            path = Path(os.path.abspath(os.path.join(program.directory, os.path.relpath(path))))
    with unrecorded():
        place = program.submitter and program.submitter.places.get(str(path))
        if not program.submitter or place is None or place == place_of(str(path)):
            return path, None
    sent = program.submitter.packages.get((str(path), is_module, excludes))
    if sent is None and not Recorder.is_replaying():
        raise ValueError(
            f"runtime_env names {path}, and the node that runs this script does not have the submitter's folder there. "
            'To have it sent with the script, spell it out, as in {"working_dir": "."}. It must be within the limit '
            "of size."
        )
    return path, sent


def read(file: Path) -> bytes:
    """A submitted script may begin long after it was submitted."""
    from upwell._worker.replay import made

    if not made.is_recent(str(file)) and (source := importer.kept_source(str(file))) is not None:
        return source
    return file.read_bytes()


def place_of(path: str) -> object:
    """It is equal on two machines only if the path leads to the very same file or folder."""
    from upwell._worker.replay.disks import disk_of  # Few programs have a use for a worker's modules.

    with contextlib.suppress(OSError):
        return disk_of(os.path.join(os.path.realpath(path), "_")), os.stat(path).st_ino
    return None


def _literal_fields(source: bytes) -> Iterator[dict[str, Any]]:
    """Of each dict, and of each call that may make a `runtime_env`."""
    with contextlib.suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Dict):
                names = [key.value if isinstance(key, ast.Constant) else None for key in node.keys]
                yield _literals(zip(names, node.values, strict=True))
            elif isinstance(node, ast.Call) and ast.unparse(node.func).endswith(("dict", "RuntimeEnv")):
                yield _literals((keyword.arg, keyword.value) for keyword in node.keywords)


def _literals(fields: Iterable[tuple[Any, ast.expr]]) -> dict[str, Any]:
    found = {}
    for name, value in fields:
        with contextlib.suppress(ValueError, TypeError):
            if name in (*_KEYS, "excludes"):
                found[name] = ast.literal_eval(value)
    return found


def _strings(value: Any) -> list[str]:
    return [each for each in (value if isinstance(value, list) else [value]) if isinstance(each, str) and each]
