"""Has pip or uv fill a draft. Each reads its own options and settings."""

from __future__ import annotations

import json
import re
import shutil
import sys
from pathlib import Path
from typing import NamedTuple

from upwell._installer import drafts
from upwell._installer.drafts import FAILURE, Draft
from upwell._installer.requirements import Requirements, as_word, folder_of_links, normalized, option_in, path_in
from upwell.exceptions import RuntimeEnvSetupError

_FAILED_CHECK = "The packages of a runtime_env fail their check"
_PIPS_FLAGS = "--no-user", "--no-compile", "--no-warn-conflicts", "--no-warn-script-location", "--progress-bar=off"
_KEPT_BY_PIP = re.compile(r"Requirement already satisfied: ([\w.-]+)|([\w.-]+) is already installed with the same")


class Origins(NamedTuple):
    """Of the packages that the requirements need."""

    borrowed: set[str]
    """The node's own will do."""
    built: set[str]
    """From source."""
    folders: dict[str, str]
    """Where each was found that came from the machine's own disks."""


def resolve(requirements: Requirements, draft: Draft) -> Origins:
    """Installs what the node lacks."""
    # A link to one machine's folder would lead nowhere on the next.
    lines = tuple(_as_plain(line, draft) for line in requirements.lines)
    origins = (_resolve_by_pip if requirements.installer == "pip" else _resolve_by_uv)(
        requirements._replace(lines=lines), draft
    )
    draft.point_scripts_at(drafts.ANYWHERE, was=draft.folder)
    return origins


def install_just(requirements: Requirements, draft: Draft, *flags: str) -> None:
    """Installs these, and nothing else, whatever the node has."""
    if requirements.installer == "pip":
        _pip(draft, "install", *_words(requirements, draft, *_PIPS_FLAGS), "--ignore-installed", "--no-deps", *flags)
    else:
        _uv_install(requirements, draft, "--no-deps", *flags)
    draft.point_scripts_at(drafts.ANYWHERE, was=draft.folder)


def editable_folder(line: str, draft: Draft) -> str | None:
    name, value = option_in(line)
    return path_in(value.partition("[")[0], draft.shell.directory) if name == "--editable" else None


def _as_plain(line: str, draft: Draft) -> str:
    name, value = option_in(line)
    if name != "--editable":
        return line
    folder = editable_folder(line, draft)
    return as_word(folder) + "".join(value.partition("[")[1:]) if folder else value


def _resolve_by_pip(requirements: Requirements, draft: Draft) -> Origins:
    # Only its words tell which of the node's packages it has kept.
    words = [it for it in _words(requirements, draft, *_PIPS_FLAGS) if not re.fullmatch("-q+|--quiet", str(it))]
    said = _pip(draft, "install", *words, "--report", report := draft.scratch / "report.json")
    found = {
        normalized(it["metadata"]["name"]): it["download_info"] for it in json.loads(report.read_bytes())["install"]
    }
    if elsewhere := sorted(found.keys() - draft.distributions().keys()):
        raise RuntimeEnvSetupError(f"{FAILURE}: pip's settings have it leave {elsewhere[0]} out of the environment.")
    if requirements.checks:
        _pip(draft, "check", failure=_FAILED_CHECK)
    kept = {normalized("".join(names)) for names in _KEPT_BY_PIP.findall(said)}
    return Origins(
        (kept & drafts.nodes_packages().keys()) - found.keys(),
        {name for name, it in found.items() if not it["url"].endswith(".whl")},
        {name: path for name, it in found.items() if (path := path_in(it["url"], "/"))},
    )


def _pip(draft: Draft, verb: str, *words: str | Path, failure: str = FAILURE) -> str:
    """It runs in the draft, so it is shown the settings that lie with the node's own Python."""
    if (settings := Path(sys.prefix, "pip.conf")).exists():
        shutil.copy(settings, draft.folder)
    plain = "--disable-pip-version-check", "--no-input", "--no-color"
    # It would take whatever lies on PYTHONPATH for installed, and other machines may lack it.
    shell = draft.shell._replace(variables=draft.shell.variables | {"PIP_QUIET": "0"}).without("PYTHONPATH")
    said = shell.run([draft.python, "-m", "pip", verb, *plain, *words], failure, name="pip")
    (draft.folder / settings.name).unlink(missing_ok=True)
    return said


def _resolve_by_uv(requirements: Requirements, draft: Draft) -> Origins:
    draft.add_stubs()
    _uv_install(requirements, draft, "--exact")  # Only the stubs that are needed stay.
    borrowed = {name for name, it in draft.distributions().items() if it.is_stub}
    if requirements.checks:
        draft.add_stubs()
        draft.shell.uv("pip", "check", "--python", draft.python, failure=_FAILED_CHECK)
    draft.remove_stubs()
    installed = draft.distributions()
    folders = filter(None, (folder_of_links(line, draft.shell.directory) for line in requirements.lines))
    offered = {normalized(file.name.partition("-")[0]): it for it in folders for file in Path(it).glob("*")}
    return Origins(
        borrowed,
        {name for name, it in installed.items() if (it.receipt / "uv_build.json").exists()},
        {name: offered[name] for name in installed.keys() & offered.keys()},
    )


def _uv_install(requirements: Requirements, draft: Draft, *flags: str) -> None:
    # uv takes a folder's last build from its cache, whatever has been edited, unless the folder is an argument.
    folders = [it for it in requirements.lines if _is_project(it, draft)]
    others = requirements._replace(lines=tuple(it for it in requirements.lines if it not in folders))
    # It also knows a wheel by its name, though that may have been built again.
    flags += ("--refresh",) * ("--offline" not in requirements.options)
    words = _words(others, draft, *flags)
    draft.shell.uv("pip", "install", "--python", draft.python, *words, *folders, failure=FAILURE)


def _is_project(line: str, draft: Draft) -> bool:
    is_path = line.startswith((".", "/", "file:"))
    return is_path and Path(path_in(line.partition("[")[0], draft.shell.directory) or "").is_dir()


def _words(requirements: Requirements, draft: Draft, *flags: str) -> list[str | Path]:
    files = (
        draft.write("requirements.txt", requirements.lines),
        draft.write("constraints.txt", requirements.constraints),
    )
    return [*flags, *(it for it in requirements.options if it not in flags), "-r", files[0], "-c", files[1]]
