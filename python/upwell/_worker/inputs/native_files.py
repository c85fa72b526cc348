"""Well-known functions that read a file by its name, in native code. A replay gives them a copy of what it held."""

from __future__ import annotations

import contextlib
import os
import tempfile
from collections.abc import Iterator
from typing import Any

from upwell._recording import unrecorded
from upwell._worker.inputs import files, outside, questions

_READERS = {
    "safetensors.numpy": "load_file",
    "safetensors.torch": "load_file",
    "pyarrow.parquet": "read_table",
    "pyarrow.feather": "read_table read_feather",
    "mujoco:MjModel": "from_xml_path from_binary_path",
}


def install() -> None:
    questions.replace_all(_READERS, _reading)


def _reading(real: Any, _name: str) -> Any:
    def read(*args: Any, **keywords: Any) -> Any:
        path = outside.path_of(args[0]) if args and keywords.get("filesystem") is None else None
        asker = outside.asker() if path else None
        try:
            content = files.past_contents(*asker, path) if path and asker else None
        except OSError:  # The library has an error of its own for that.
            content = None
        if not path or content is None:
            return real(*args, **keywords)
        with _copy_of(path, content) as copy:
            return real(copy, *args[1:], **keywords)

    return read


@contextlib.contextmanager
def _copy_of(path: str, content: bytes) -> Iterator[str]:
    """It lies among links to the file's neighbours, and to those of its folders, since it may name them."""
    with unrecorded():
        root = tempfile.TemporaryDirectory()
        real, mirror = os.sep, root.name
        for part in os.path.normpath(path).split(os.sep)[1:]:
            os.makedirs(mirror, exist_ok=True)
            with contextlib.suppress(OSError):
                for name in set(os.listdir(real)) - {part}:
                    os.symlink(os.path.join(real, name), os.path.join(mirror, name))
            real, mirror = os.path.join(real, part), os.path.join(mirror, part)
        with open(mirror, "wb") as file:
            file.write(content)
    try:
        yield mirror
    finally:
        with unrecorded():
            root.cleanup()
