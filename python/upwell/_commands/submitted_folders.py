"""A submitted script runs later, on a node that may lack its submitter's folders, or have them as edited since.

So the folders of each `runtime_env` that its source spells out are sent with it. If it computes its `working_dir`, the
two that it is likely to mean are sent: the submitter's directory, and its own. Requirements files are sent as well.
"""

from __future__ import annotations

import ast
import contextlib
import os
import pickle
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from upwell._core import environments, interpreters
from upwell._core.process import Attachment, Package, Program, Submitter, process
from upwell._core.recording import unrecorded
from upwell._core.sources import importer
from upwell._installer.requirements import INSTALLERS, file_in, parse
from upwell._native import Recorder
from upwell.exceptions import RuntimeEnvSetupError

_KEYS = "working_dir", "py_modules"
_COMPUTED = object()


def send_folders(sources: Iterable[bytes], script: str, attachment: Attachment) -> Submitter | None:
    sources = list(sources)
    has_runtime_env = any(b"runtime_env" in source for source in sources)  # The other word has many uses.
    keys = [*_KEYS, *(INSTALLERS if has_runtime_env else ())]
    if not (sources := [source for source in sources if any(key.encode() in source for key in keys)]):
        return None
    from upwell._core import archives

    directory = attachment.program.directory
    submitter = Submitter({}, {directory: place_of(directory)})
    for fields in (fields for source in sources for fields in _fields(source)):
        excludes = tuple(_strings(fields.get("excludes")))
        named = [(text, key == "py_modules") for key in _KEYS for text in _strings(fields.get(key))]
        if has_runtime_env and fields.get("working_dir") is _COMPUTED:
            named += [(directory, False), (os.path.dirname(script), False)]
        for text, is_module in named:
            # The script is told if it comes to use one that could not be sent.
            with contextlib.suppress(OSError, ValueError, NotImplementedError, RuntimeEnvSetupError):
                if (key := (str(path := archives.path_of(text)), is_module, excludes)) not in submitter.packages:
                    submitter.packages[key] = environments.store(archives.build(path, is_module, excludes), attachment)
                    submitter.places[str(path)] = place_of(os.fspath(path))
        for installer in INSTALLERS:
            with contextlib.suppress(OSError, TypeError, ValueError):
                if (file := file_in(fields.get(installer))) and os.path.isfile(file := os.path.expanduser(file)):
                    pickled = pickle.dumps(parse(installer, file).unfolded(directory))
                    key = os.path.abspath(file), False, interpreters.SENT
                    submitter.packages[key] = environments.store(pickled, attachment)
    names_folders = any(key.encode() in source for source in sources for key in _KEYS)
    return submitter if names_folders else submitter._replace(places={})


def has_written(path: str) -> bool:
    from upwell._worker.replay import made

    return made.is_recent(path)


class Sent(NamedTuple):
    """A submitter's copy of what its script names."""

    package: Package
    key: tuple[str, bool, tuple[str, ...]]
    """As `Submitter.packages` has it."""
    here: Path
    """Where the script has made its own changes to it."""
    is_shared: bool
    """That is the submitter's very folder."""

    def as_changed(self, archive: bytes, excludes: tuple[str, ...]) -> bytes:
        """With what the script has made of it since, and less what only the script knows to exclude."""
        from upwell._core import archives

        assert process.script is not None
        (_, is_module, first_excludes), here = self.key, self.here
        root = here.parent if is_module else here
        sent = [root / it for it in archives.names_in(archive)] if here.is_dir() else []
        paths, trees = process.script.own_changes.within(here, sent, excludes, is_shared=self.is_shared)
        trees |= {it.parent for it in paths | trees if self.is_shared and it.name in archives.IGNORE_FILES}
        if not (paths or trees) and excludes == first_excludes:
            return archive
        if not here.is_dir():
            return archives.build(here, is_module, excludes) if here.exists() and (paths or trees) else archive
        above = {parent for it in paths | trees for parent in it.parents}
        is_excluded = archives.excluder(here, excludes)

        def is_own(entry: Path) -> bool:
            return entry in paths or not trees.isdisjoint((entry, *entry.parents))

        def stays(name: str) -> bool:
            return not is_own(root / name) and not is_excluded(root / name, is_folder=name.endswith("/"))

        own = archives.build(here, is_module, excludes, wants=lambda it: it in above or is_own(it))
        return archives.joined(archive, own, stays)


def as_submitted(
    path: Path, source: Any, is_module: bool, excludes: tuple[str, ...], program: Program
) -> tuple[Path, Sent | None]:
    """What a submitted script means by this path, and the submitter's copy of that."""
    from upwell._worker.replay import made

    here = path
    if process.stray_directory == os.getcwd() and not made.is_recent(str(path)):
        is_relative = isinstance(source, str | os.PathLike) and not os.path.isabs(os.path.expanduser(source))
        if is_relative or path == Path.cwd():
            path = Path(os.path.abspath(os.path.join(program.directory, os.path.relpath(path))))
    if not (submitter := program.submitter):
        return path, None
    with unrecorded():
        is_elsewhere = submitter.places.get(str(path)) not in (None, place_of(str(path)))
    # What was sent with fewer exclusions will do, unless the others would have kept more.
    keys = [it for it in submitter.packages if it[:2] == (str(path), is_module) and it[2] in (excludes, ())]
    if keys and ((key := max(keys))[2] == excludes or not any(it.startswith("!") for it in excludes)):
        return path, Sent(submitter.packages[key], key, here, here == path and not is_elsewhere)
    if is_elsewhere and not Recorder.is_replaying():
        raise ValueError(
            f"runtime_env names {path}, and the node that runs this script does not have the submitter's folder there. "
            'To have it sent with the script, spell it out, as in {"working_dir": "."}. It must be within the limit '
            "of size."
        )
    return path, None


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


def _fields(source: bytes) -> Iterator[dict[str, Any]]:
    """Of each dict, each assignment to an item, and each call that may make a `runtime_env`."""
    with contextlib.suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Dict):
                names = [key.value if isinstance(key, ast.Constant) else None for key in node.keys]
                yield _literals(zip(names, node.values, strict=True))
            elif isinstance(node, ast.Assign) and isinstance(target := node.targets[0], ast.Subscript):
                yield _literals([(getattr(target.slice, "value", None), node.value)])
            elif isinstance(node, ast.Call) and ast.unparse(node.func).endswith(("dict", "RuntimeEnv")):
                yield _literals((keyword.arg, keyword.value) for keyword in node.keywords)


def _literals(fields: Iterable[tuple[Any, ast.expr]]) -> dict[str, Any]:
    found = {}
    for name, value in fields:
        if name in (*_KEYS, *INSTALLERS, "excludes"):
            found[name] = _COMPUTED
            with contextlib.suppress(ValueError, TypeError):
                found[name] = ast.literal_eval(value)
    return found


def _strings(value: Any) -> list[str]:
    return [each for each in (value if isinstance(value, list) else [value]) if isinstance(each, str) and each]
