"""What `pip` and `uv` may hold, and how a requirements file is read."""

from __future__ import annotations

import codecs
import importlib.metadata
import io
import os
import re
import shlex
import urllib.parse
import zipfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

INSTALLERS = "pip", "uv"
WORKING_DIR = "${RAY_RUNTIME_ENV_CREATE_WORKING_DIR}"

_OPTIONS = {"pip": "pip_install_options", "uv": "uv_pip_install_options"}
_DESTINATIONS = re.compile(r"(--target|-t|--prefix|--root|--user|--system|--python|-p|--dry-run)(=|$)")
_COMMENT = re.compile(r"(^|\s)#.*")
_OPTION = re.compile(r"(--[\w-]+|-\w)[\s=]*(.*)")
_NEXT_OPTION = re.compile(r"\s+(?=--[a-z]|-[cfir]\s)")
_LONG_NAMES = {
    "-c": "--constraint",
    "-e": "--editable",
    "-f": "--find-links",
    "-i": "--index-url",
    "-r": "--requirement",
}
_MARKS = {codecs.BOM_UTF32_LE: "utf-32", codecs.BOM_UTF16_LE: "utf-16", codecs.BOM_UTF16_BE: "utf-16"}


class Requirements(NamedTuple):
    installer: str
    lines: tuple[str, ...]
    constraints: tuple[str, ...] = ()
    options: tuple[str, ...] = ()
    checks: bool = False

    def describe(self) -> dict[str, Any]:
        """As a `runtime_env` has it."""
        extras = {"constraints": list(self.constraints), _OPTIONS[self.installer]: list(self.options)}
        fields = {"packages": list(self.lines), f"{self.installer}_check": self.checks}
        return fields | {name: value for name, value in extras.items() if value}

    def unfolded(self, folder: str) -> Requirements:
        """With the lines of the files that these name, as far as this machine has them."""
        lines = [*_unfold(self.lines, folder, False, ()), *_unfold(self.constraints, folder, True, ())]
        return self._replace(
            lines=tuple(line for line, is_constraint in lines if not is_constraint),
            constraints=tuple(line for line, is_constraint in lines if is_constraint),
        )

    def replaced(self, pattern: str, text: str) -> Requirements:
        lists = (tuple(re.sub(pattern, lambda _: text, it) for it in each) for each in self[1:4])
        return Requirements(self.installer, next(lists), next(lists), next(lists), self.checks)

    def within(self, folder: str) -> Requirements:
        """With what lies in that folder named as a part of the `working_dir`."""
        plain, url = (rf"(?<![^\s=]){re.escape(it)}(?=/|$)" for it in (folder, Path(folder).as_uri()))
        return self.replaced(plain, WORKING_DIR).replaced(url, f"file://{WORKING_DIR}")

    def parts_of_working_dir(self) -> list[str]:
        """Those that these name, as relative paths."""
        pattern = re.compile(rf"{re.escape(WORKING_DIR)}/([^\s\[;#'\"]+)(?:\[.*\])?$")
        return [urllib.parse.unquote(found[1]) for line in self.lines if (found := pattern.search(line))]


def parse(installer: str, given: Any) -> Requirements:
    """It reads no file."""
    fields = given if isinstance(given, dict) else {"packages": given}
    check, options = f"{installer}_check", _OPTIONS[installer]
    known = "packages", "constraints", check, f"{installer}_version", options
    if unknown := [name for name in fields if name not in known]:
        raise ValueError(f"runtime_env[{installer!r}] has the key {unknown[0]!r}. It takes {', '.join(known)}.")
    if "packages" not in fields:
        raise ValueError(f"runtime_env[{installer!r}] must have the key 'packages', and is {given!r}.")
    if isinstance(packages := fields["packages"], str | os.PathLike):
        packages = [f"--requirement {shlex.quote(os.fspath(packages))}"]
    lists = {"packages": packages, "constraints": fields.get("constraints") or [], options: fields.get(options) or []}
    for name, entries in lists.items():
        if not isinstance(entries, list | tuple) or not all(isinstance(entry, str) for entry in entries):
            raise TypeError(f"The {name} of runtime_env[{installer!r}] must be a list of strings, not {entries!r}.")
    if not isinstance(checks := fields.get(check, False), bool):
        raise TypeError(f"runtime_env[{installer!r}][{check!r}] must be a bool, not {checks!r}.")
    # Ray joins them for a shell, so one entry may be an option with its value.
    words = tuple(word for it in lists[options] for word in (shlex.split(it) if it.startswith("-") else [it]))
    if refused := next(filter(_DESTINATIONS.match, words), None):
        raise ValueError(f"{options} has {refused}, which would leave the packages out of the environment.")
    return Requirements(installer, tuple(packages), tuple(lists["constraints"]), words, checks)


def file_in(given: Any) -> str | None:
    """If `pip` or `uv` is given as one."""
    packages = given.get("packages") if isinstance(given, dict) else given
    return os.fspath(packages) if isinstance(packages, str | os.PathLike) else None


def option_in(line: str) -> tuple[str, str]:
    """Its long name and its value. A requirement has no name."""
    if not (found := _OPTION.fullmatch(line)):
        return "", line
    is_quoted = found[2].startswith(("'", '"')) or "\\ " in found[2]
    return _LONG_NAMES.get(found[1], found[1]), shlex.split(found[2])[0] if is_quoted else found[2]


def needs_of_wheel(wheel: bytes) -> list[str]:
    """Without those of its extras, and without Ray, whose place Upwell takes."""
    with zipfile.ZipFile(io.BytesIO(wheel)) as archive:
        receipts = [it for it in zipfile.Path(archive).iterdir() if it.name.endswith(".dist-info")]
        needs = [need for it in receipts for need in importlib.metadata.PathDistribution(it).requires or ()]
    return [it for it in needs if not re.search(r"(?i)^ray(?![\w.-])|\bextra\s*==", it)]


def unmet(needs: Iterable[str], modules: Iterable[Path]) -> tuple[str, ...]:
    """Those that name none of these wheels, folders or files."""
    names = {normalized(it.name.partition("-")[0] if it.suffix == ".whl" else it.stem) for it in modules}
    return tuple(it for it in needs if normalized(re.split(r"[^\w.-]", it)[0]) not in names)


def normalized(name: str) -> str:
    return re.sub(r"[-_.]+", "-", name).lower()


def as_word(path: str) -> str:
    """No quoting keeps a number sign from beginning a comment."""
    return path if shlex.quote(path) == path else Path(path).as_uri()


def path_in(word: str, folder: str) -> str | None:
    """Unless it is the URL of a server."""
    if word.startswith("file:"):
        word = urllib.parse.unquote(urllib.parse.urlsplit(word).path)
    return None if "://" in word else os.path.abspath(os.path.join(folder, os.path.expanduser(word)))


def folder_of_links(line: str, folder: str) -> str | None:
    """If the line has packages sought on the machine's own disks."""
    name, value = option_in(line)
    return path_in(value, folder) if name == "--find-links" else None


def _unfold(
    texts: Iterable[str], folder: str, are_constraints: bool, within: tuple[str, ...]
) -> Iterator[tuple[str, bool]]:
    for line in (line for text in texts for line in _lines_of(text)):
        name, value = option_in(line)
        path = os.path.abspath(os.path.join(folder, os.path.expanduser(value)))
        if name in ("--requirement", "--constraint") and os.path.isfile(path):
            if path in within:
                raise ValueError(f"The requirements file {path} includes itself.")
            is_constraint = are_constraints or name == "--constraint"
            yield from _unfold([_read(path)], os.path.dirname(path), is_constraint, (*within, path))
        elif name == "--find-links" and os.path.exists(path):
            yield f"{name} {as_word(path)}", False
        else:
            yield line, are_constraints and not name


def _lines_of(text: str) -> list[str]:
    lines = "\n".join(_COMMENT.sub("", line).rstrip() for line in text.splitlines())
    whole = filter(None, map(str.strip, f"{lines}\n".replace("\\\n", "").splitlines()))
    return [it for line in whole for it in (_NEXT_OPTION.split(line) if _is_of_options(line) else [line])]


def _is_of_options(line: str) -> bool:
    """pip takes several on a line."""
    return option_in(line)[0] not in ("", "--editable")


def _read(path: str) -> str:
    """PowerShell saves what `pip freeze` prints as UTF-16. A comment may be in any encoding."""
    with open(path, "rb") as file:
        data = file.read()
    return data.decode(next((name for mark, name in _MARKS.items() if data.startswith(mark)), "utf-8-sig"), "replace")
