"""A submitted script runs on a node, which may not have its submitter's folders, or may have others at their paths.

So the folders of each `runtime_env` that its source spells out are sent with it.
"""

from __future__ import annotations

import ast
import contextlib
import os
from collections.abc import Iterable, Iterator
from typing import Any

from upwell._core import environments
from upwell._core.process import Attachment, Submitter
from upwell.exceptions import RuntimeEnvSetupError

_KEYS = "working_dir", "py_modules"


def send_folders(sources: Iterable[bytes], attachment: Attachment) -> Submitter | None:
    if not (sources := [source for source in sources if any(key.encode() in source for key in _KEYS)]):
        return None
    from upwell._core import archives

    directory = attachment.program.directory
    submitter = Submitter({}, {directory: archives.place_of(directory)})
    for fields in (fields for source in sources for fields in _literal_fields(source)):
        excludes = tuple(_strings(fields.get("excludes")))
        named = [(text, key == "py_modules") for key in _KEYS for text in _strings(fields.get(key))]
        for text, is_module in named:
            # The script is told if it comes to use one that could not be sent.
            with contextlib.suppress(OSError, ValueError, NotImplementedError, RuntimeEnvSetupError):
                path = archives.path_of(text)
                archive = archives.build(path, is_module, excludes)
                submitter.packages[str(path), is_module, excludes] = environments.store(archive, attachment)
                submitter.places[str(path)] = archives.place_of(os.fspath(path))
    return submitter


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
