"""A *lock* says just what an environment holds. It is made by one installation, and every other follows it."""

from __future__ import annotations

import hashlib
import os
import re
import sys
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from upwell._installer import contents, drafts, installers, shelf
from upwell._installer.drafts import Draft
from upwell._installer.requirements import Requirements, folder_of_links, normalized, option_in, path_in
from upwell._installer.tools import Shell
from upwell.exceptions import RuntimeEnvSetupError

_NO_SOURCES = "", "--requirement", "--constraint", "--editable", "--require-hashes"
_HASHED = re.compile(r"([\w.-]+).*?(\s--hash[=\s].*)")
_NORMAL_VERSION = re.compile(r"(N!)?N(\.N)*((a|b|rc)N)?(\.postN)?(\.devN)?".replace("N", r"(0|[1-9]\d*)"))
_MAX_SPARE_COPY_BYTES = 100 << 20
"""A folder of wheels may be written over, so what came from one is carried too, unless it is larger than this."""


class Lock(NamedTuple):
    name: str
    """A hash of the files that it installs."""
    versions: dict[str, str]
    """Of all that the requirements need."""
    borrowed: list[str]
    """Those that the node had already. Another node installs them only if it has not the same."""
    carried: list[str]
    """Those that were built from source, or that only that node is sure to find. Their files go with the lock."""
    urls: dict[str, str]
    sources: Requirements
    """The indexes and the options, with no package."""
    digests: dict[str, str] | None = None
    """Of the files of each that it installs. A lock of format 38 has none."""
    hashes: dict[str, str] | None = None
    """The `--hash` options of the requirements that had any."""
    archive: bytes | None = None
    """The ID of the carried files."""

    def folder_in(self, its_shelf: Path) -> Path:
        return its_shelf / _hash([self.name, sys.prefix])


def make(
    requirements: Requirements, draft: Draft, own_folder: str | None, earlier: Lock | None = None
) -> tuple[Lock, bytes | None]:
    """Fills the draft. Returns its lock, and an archive of what that carries.

    `own_folder` is the `working_dir`. With an `earlier` lock, all is as in that, but for what is built from source.
    """
    pins = [_pin(name, version) for name, version in (earlier.versions if earlier else {}).items()]
    at_hand = drafts.nodes_packages()
    engine = [f"upwell=={at_hand['upwell'].version}"] if "upwell" in at_hand else []
    origins = installers.resolve(requirements._replace(constraints=(*requirements.constraints, *pins, *engine)), draft)
    installed = draft.distributions()
    if (pickler := installed.get("cloudpickle")) and not pickler.version.startswith("3."):
        raise RuntimeEnvSetupError(f"{drafts.FAILURE}: they need cloudpickle {pickler.version}, and Upwell needs 3.")
    urls = {name: url for name, it in installed.items() if (url := it.url())}
    paths = {name: path for name, url in urls.items() if (path := path_in(url, "/"))}
    editable = {installers.editable_folder(line, draft) for line in requirements.lines}
    for name in (name for name, path in paths.items() if path in editable):
        contents.add_unlisted(draft, installed[name], Path(paths[name]))

    def is_own(path: str | None) -> bool:
        return bool(path and own_folder and Path(path).is_relative_to(own_folder))

    spares = {
        name
        for name, path in origins.folders.items()
        if is_own(path) or contents.size_bytes(draft, installed[name]) <= _MAX_SPARE_COPY_BYTES
    }
    carried = sorted(origins.built | paths.keys() | spares)
    versions = {name: it.version for name, it in ({it: at_hand[it] for it in origins.borrowed} | installed).items()}
    digests = contents.digests(draft)
    if earlier:
        _check(earlier, {name: it for name, it in digests.items() if name not in origins.built})
    sources = [line for line in requirements.lines if option_in(line)[0] not in _NO_SOURCES]
    hashed = filter(None, map(_HASHED.match, (*requirements.constraints, *requirements.lines)))
    lock = Lock(
        _hash([sorted(versions.items()), sorted(digests.items())]),
        versions,
        sorted(origins.borrowed),
        carried,
        {name: _as_given(url, requirements) for name, url in urls.items() if name not in carried},
        Requirements(
            requirements.installer,
            tuple(it for it in sources if not is_own(folder_of_links(it, draft.shell.directory))),
            options=tuple(it for it in requirements.options if it != "--require-hashes"),
        ),
        digests,
        _by_name([(it[1], it[2]) for it in hashed]),
    )
    return lock, contents.archive(draft, [installed[name] for name in carried]) if carried else None


def keep(lock: Lock, draft: Draft, its_shelf: Path) -> None:
    """The draft that the lock was made from becomes this machine's environment."""
    with shelf.turn_at(folder := lock.folder_in(its_shelf)):
        if not shelf.is_whole(folder):
            shelf.publish(draft, folder, {name: lock.versions[name] for name in lock.borrowed})


def install(lock: Lock, folder: Path, shell: Shell, fetch_carried: Callable[[], bytes]) -> None:
    """Unless this machine has it."""
    with shelf.turn_at(folder):
        if shelf.is_whole(folder):
            return
        at_hand = {name: it.version for name, it in drafts.nodes_packages().items()}
        borrowed = {name: lock.versions[name] for name in lock.borrowed if at_hand.get(name) == lock.versions[name]}
        with shelf.draft_for(folder, shell) as draft:
            # Nothing is built, since that would run a file before it has been compared.
            _fetch(lock, draft, lock.versions.keys() - {*lock.borrowed, *lock.carried}, "--only-binary=:all:")
            if lock.carried:
                contents.unpack(fetch_carried(), draft)
            found = contents.digests(draft)
            _check(lock, {name: found.get(name, "") for name in lock.digests or ()})
            _fetch(lock, draft, {*lock.borrowed} - borrowed.keys())
            shelf.publish(draft, folder, borrowed)


def _fetch(lock: Lock, draft: Draft, names: set[str], *flags: str) -> None:
    hashes = lock.hashes or {}
    # uv stops at a folder that this machine lacks.
    lines = [it for it in lock.sources.lines if os.path.exists(folder_of_links(it, draft.shell.directory) or "/")]
    # Once one requirement has a hash, pip demands it of all.
    for group in filter(None, (names & hashes.keys(), names - hashes.keys())):
        pins = (f"{it} @ {lock.urls[it]}" if it in lock.urls else _pin(it, lock.versions[it]) for it in sorted(group))
        pins = (f"{pin}{hashes.get(name, '')}" for pin, name in zip(pins, sorted(group), strict=True))
        installers.install_just(lock.sources._replace(lines=(*lines, *pins)), draft, *flags)


def _check(lock: Lock, digests: dict[str, str]) -> None:
    if changed := [name for name, it in digests.items() if (lock.digests or {}).get(name, it) != it]:
        names = ", ".join(f"{name} {lock.versions[name]}" for name in changed)
        raise RuntimeEnvSetupError(
            f"{drafts.FAILURE}: {names} now has other files than when this program first installed it. Put the "
            "earlier wheel back where it was found. A new program takes the new one."
        )


def _by_name(hashes: list[tuple[str, str]]) -> dict[str, str]:
    """A package may have a line for each version of Python."""
    joined: dict[str, str] = {}
    for name, options in hashes:
        joined[normalized(name)] = joined.get(normalized(name), "") + options
    return joined


def _pin(name: str, version: str) -> str:
    """`==1.0` would also take `1.0+cu128`, and prefer it. But for pip, `===` matches only a normal form."""
    return f"{name}{'===' if _NORMAL_VERSION.fullmatch(version) else '=='}{version}"


def _hash(value: object) -> str:
    return hashlib.sha256(repr(value).encode(errors="surrogateescape")).hexdigest()[:32]


def _as_given(url: str, requirements: Requirements) -> str:
    """A receipt leaves the password out."""
    path = urllib.parse.unquote(urllib.parse.urlsplit(url).path)
    words = (word.removesuffix(";") for line in requirements.lines for word in line.replace("@http", " http").split())
    return next((it for it in words if it.startswith("http") and path in urllib.parse.unquote(it)), url)
