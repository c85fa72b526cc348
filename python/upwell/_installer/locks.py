"""A *lock* says just what an environment holds. It is made by one installation, and every other follows it."""

from __future__ import annotations

import hashlib
import io
import os
import sys
import urllib.parse
import zipfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from upwell._installer import drafts, shelf
from upwell._installer.drafts import Distribution, Draft
from upwell._installer.requirements import Requirements, option_in
from upwell._installer.tools import Shell
from upwell.exceptions import RuntimeEnvSetupError

_NO_SOURCES = "", "--requirement", "--constraint", "--require-hashes"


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

    def folder_in(self, its_shelf: Path) -> Path:
        return its_shelf / _hash([self.name, sys.prefix])


def make(
    requirements: Requirements, draft: Draft, own_folder: str | None, earlier: Lock | None = None
) -> tuple[Lock, bytes | None]:
    """Fills the draft. Returns its lock, and an archive of what that carries.

    `own_folder` is the `working_dir`. With an `earlier` lock, it has the same versions and the same name.
    """
    pins = [_pin(name, version) for name, version in (earlier.versions if earlier else {}).items()]
    engine = drafts.nodes_packages().get("upwell")
    constraints = *requirements.constraints, *pins, *([f"upwell=={engine.version}"] if engine else [])
    draft.add_stubs()
    draft.install(requirements._replace(constraints=constraints), "--exact")  # Only the stubs that are needed stay.
    needed = draft.distributions()
    installed = {name: it for name, it in needed.items() if not it.is_stub}
    if (pickler := installed.get("cloudpickle")) and not pickler.version.startswith("3."):
        raise RuntimeEnvSetupError(f"{drafts.FAILURE}: they need cloudpickle {pickler.version}, and Upwell needs 3.")
    if requirements.checks:
        draft.add_stubs()
        draft.check()
    draft.remove_stubs()

    sources = [line for line in requirements.lines if option_in(line)[0] not in _NO_SOURCES]
    own_links = [it for it in sources if own_folder and f"{it}/".startswith(f"--find-links {own_folder}/")]
    own_files = {_package_of(name) for it in own_links for name in _names_in(option_in(it)[1])}
    urls = {name: url for name, it in installed.items() if (url := it.url())}
    carried = [
        name
        for name, it in installed.items()
        if it.is_built or name in own_files or not urls.get(name, "http").startswith("http")
    ]
    versions = {name: it.version for name, it in needed.items()}
    contents = [row for it in installed.values() for row in it.record() if ".dist-info/" not in row[0]]
    lock = Lock(
        earlier.name if earlier else _hash([sorted(versions.items()), sorted(contents)]),
        versions,
        [name for name in needed if name not in installed],
        carried,
        {name: _as_given(url, requirements) for name, url in urls.items() if name not in carried},
        Requirements(
            requirements.installer,
            tuple(it for it in sources if it not in own_links),
            options=tuple(it for it in requirements.options if it != "--require-hashes"),
        ),
    )
    return lock, _archive(draft, [installed[name] for name in carried]) if carried else None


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
        pins = [
            f"{name} @ {lock.urls[name]}" if name in lock.urls else _pin(name, version)
            for name, version in lock.versions.items()
            if name not in borrowed and name not in lock.carried
        ]
        with shelf.draft_for(folder, shell) as draft:
            if pins:
                draft.install(lock.sources._replace(lines=(*lock.sources.lines, *pins)), "--no-deps")
            if lock.carried:
                _unpack(fetch_carried(), draft)
            shelf.publish(draft, folder, borrowed)


def _pin(name: str, version: str) -> str:
    """`==1.0` would also take `1.0+cu128`, and prefer it."""
    return f"{name}==={version}"


def _hash(value: object) -> str:
    return hashlib.sha256(repr(value).encode(errors="surrogateescape")).hexdigest()[:32]


def _names_in(path: str) -> list[str]:
    return os.listdir(path) if os.path.isdir(path) else []


def _package_of(file_name: str) -> str:
    return drafts.normalized(file_name.partition("-")[0])


def _as_given(url: str, requirements: Requirements) -> str:
    """A receipt leaves the password out."""
    path = urllib.parse.unquote(urllib.parse.urlsplit(url).path)
    words = (word.removesuffix(";") for line in requirements.lines for word in line.replace("@http", " http").split())
    return next((it for it in words if it.startswith("http") and path in urllib.parse.unquote(it)), url)


def _archive(draft: Draft, distributions: list[Distribution]) -> bytes:
    paths = {os.path.normpath(draft.packages / row[0]) for it in distributions for row in it.record()}
    with zipfile.ZipFile(
        data := io.BytesIO(), "w", zipfile.ZIP_DEFLATED, compresslevel=1, strict_timestamps=False
    ) as archive:
        for path in filter(os.path.isfile, sorted(paths)):
            archive.write(path, os.path.relpath(path, draft.folder))
    return data.getvalue()


def _unpack(data: bytes, draft: Draft) -> None:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        for info in archive.infolist():
            # A namespace's `__init__.py` may be there already, as a link into uv's cache.
            (draft.folder / info.filename).unlink(missing_ok=True)
            os.chmod(archive.extract(info, draft.folder), info.external_attr >> 16 & 0o777)
