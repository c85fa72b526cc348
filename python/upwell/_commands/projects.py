"""What `upwell submit` has been asked to send: a script or a module, and perhaps a folder and variables."""

from __future__ import annotations

import ast
import getpass
import json
import os
import shlex
import sys
import tokenize
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from typing import Any

from upwell._commands.script import Entry
from upwell._core import environments, literal_values, ray_libraries
from upwell._driver.connection import program_name

_OPTIONS_VARIABLE = "UPWELL_SUBMIT_OPTIONS"
"""Has the descriptor of a file with them."""
_MAX_COMMAND_CHARS = 2000
_LARGEST_SHOWN = 3


class Refusal(Exception):
    """Nothing has been submitted."""


class Project:
    """Making one reads all that is to be sent, so bad input is refused before the cluster hears of it."""

    def __init__(self, words: list[str]) -> None:
        with open(int(os.environ.pop(_OPTIONS_VARIABLE)), "rb") as sent:
            options = json.load(sent)
        self.name: str | None = options["name"]
        self.linger_ms: int | None = options["linger_ms"]
        self.may_pause: bool = options["pause_on_error"]
        self.claim: tuple[int, int, int] | None = options["claim"] and tuple(options["claim"])
        self.forecast: str | None = options["forecast"]
        self.argv = words
        self.runtime_env = _runtime_env(options)
        folder = self.runtime_env.get("working_dir")
        self.folder = None if folder is None else _folder_at(folder)
        self.module: str | None = None
        if options["is_module"]:
            # Workers are given this path, so the script finds the modules that it would under `python`.
            sys.path[:0] = str(self.folder or Path.cwd()), ray_libraries.FOLDER
            self.module, self.path = _main_module(words[0])
            self.script = words[0]
        else:
            self.path = _script_at(words[0], self.folder)
            beside = _folder_linked_to(self.path) or os.path.dirname(self.path)
            sys.path[:0] = map(str, filter(None, [beside, self.folder, ray_libraries.FOLDER]))
            self.script = program_name(self.path)
        with tokenize.open(self.path) as file:
            self.source = file.read()
        try:
            ast.parse(self.source, self.path)
        except (SyntaxError, ValueError) as error:
            raise Refusal(f"{self.path} does not compile: {error}") from None
        if self.folder:
            _check_size(self.folder, tuple(self.runtime_env["excludes"]))
            self.runtime_env["working_dir"] = str(self.folder)

    @property
    def entry(self) -> Entry | None:
        is_inside = self.folder and Path(self.path).is_relative_to(self.folder)
        place = os.path.relpath(self.path, self.folder) if is_inside else None
        if (
            (beside := _folder_linked_to(self.path))
            and self.folder
            and Path(beside).is_relative_to(real := self.folder.resolve())
        ):
            beside = os.path.relpath(beside, real)
        return Entry(self.module, place, beside) if self.module or place else None

    @property
    def command(self) -> str:
        text = shlex.join(["-m", *self.argv] if self.module else self.argv).encode(errors="replace").decode()
        return text if len(text) <= _MAX_COMMAND_CHARS else f"{text[:_MAX_COMMAND_CHARS]}…"


def owner() -> str:
    try:
        return getpass.getuser().encode(errors="replace").decode()
    except (KeyError, OSError):  # A container's user may have no name.
        return str(os.getuid())


def _runtime_env(options: dict[str, Any]) -> dict[str, Any]:
    """The other flags add to the one that has it whole."""
    try:
        environments.check("--runtime-env-json", given := json.loads(options["runtime_env"] or "{}"))
        given = {key: value for key, value in given.items() if value is not None}
        given["env_vars"] = given.get("env_vars", {}) | literal_values.escaped(dict(options["variables"]))
        given["excludes"] = [*given.get("excludes", ()), *options["excludes"]]
        if options["working_dir"] is not None:
            given["working_dir"] = os.fsdecode(bytes(options["working_dir"]))
        if options["pip"] and environments.installer_in(given):
            raise ValueError("it has packages, so --pip must be left out")
        if options["pip"]:
            given["pip"] = [f"-r {shlex.quote(it)}" if it.endswith((".txt", ".in")) else it for it in options["pip"]]
    except (NotImplementedError, TypeError, ValueError) as error:
        raise Refusal(f"--runtime-env-json is not valid: {error}") from None
    return given


def _folder_linked_to(script: str) -> str | None:
    """That is where `python` would look for its modules."""
    return os.path.dirname(os.path.realpath(script)) if os.path.islink(script) else None


def _folder_at(text: str) -> Path:
    folder = Path(os.path.abspath(text))
    if not folder.is_dir():
        raise Refusal(
            f"--working-dir names {folder}, which {'is not a folder' if folder.exists() else 'does not exist'}"
        )
    return folder


def _script_at(text: str, folder: Path | None) -> str:
    """The job runs in its folder, so a relative path is looked for there first."""
    places = dict.fromkeys(os.path.abspath(os.path.join(it, text)) for it in (folder or "", ""))
    if path := next(filter(os.path.exists, places), None):
        if os.path.isdir(path):
            raise Refusal(f"{path} is a folder. Send that by --working-dir, and name a script in it or -m MODULE")
        return path
    hint = ". Give the script alone, without `python`" if os.path.basename(text).startswith("python") else ""
    raise Refusal(f"there is no script at {' or '.join(places)}{hint}")


def _main_module(name: str) -> tuple[str, str]:
    """The one that `python -m` would run, and its file."""
    spec = _spec_of(name)
    if spec and spec.submodule_search_locations is not None:
        if not (spec := _spec_of(f"{name}.__main__")):
            raise Refusal(f"{name} is a package with no __main__.py, so it cannot be run")
    elif not spec:
        hint = ". Leave out the .py" if name.endswith(".py") else ""
        raise Refusal(f"there is no module {name} in {sys.path[0]} or among this Python's packages{hint}")
    if not (spec.origin and spec.origin.endswith(".py")):
        raise Refusal(f"the module {spec.name} has no source to send")
    return spec.name, spec.origin


def _spec_of(name: str) -> ModuleSpec | None:
    """No package is imported, since this machine may lack what that needs."""
    spec, path = None, None
    for part in name.split("."):
        if not part or (spec and path is None):
            return None
        # A namespace package's spec would look for its parent among the loaded modules.
        asked = (finder.find_spec(part, path) for finder in sys.meta_path if not spec or finder is PathFinder)
        if not (spec := next(filter(None, asked), None)):
            return None
        places = spec.submodule_search_locations
        path = None if places is None else list(places)
    assert spec is not None
    spec.name = name
    return spec


def _check_size(folder: Path, excludes: tuple[str, ...]) -> None:
    from upwell._core import archives

    sizes: dict[str, int] = {}
    all_bytes = 0
    for entry in archives.entries_of(folder, excludes):
        top, size_bytes = entry.relative_to(folder).parts[0], entry.stat().st_size
        sizes[top], all_bytes = sizes.get(top, 0) + size_bytes, all_bytes + size_bytes
        if all_bytes > archives.LIMIT_BYTES:
            largest = sorted(sizes, key=sizes.__getitem__, reverse=True)[:_LARGEST_SHOWN]
            shown = ", ".join(f"{it} ({sizes[it] >> 20} MiB)" for it in largest if sizes[it] >> 20)
            raise Refusal(
                f"{folder} is too large to send: it has over {archives.LIMIT_BYTES >> 20} MiB, among it {shown}. Leave "
                "data and results out by --exclude PATTERN, or in its .gitignore or .rayignore"
            )
