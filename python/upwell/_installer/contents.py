"""The files of a draft's packages: their digests, and archives that take them to other machines."""

from __future__ import annotations

import csv
import hashlib
import importlib.metadata
import io
import os
import zipfile
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from upwell._installer import trees
from upwell._installer.drafts import Distribution, Draft

_WHEELS_OWN = "METADATA", "WHEEL", "entry_points.txt"
"""An installer writes most other files of a receipt."""
_CHUNK_BYTES = 1 << 20


def digests(draft: Draft) -> dict[str, str]:
    """Of each package, the same on every machine that has installed the same wheel."""
    distributions = draft.distributions()
    files = {name: _from_wheel(draft, it) for name, it in distributions.items()}
    owners = Counter(file for each in files.values() for file in each)
    found = {}
    for name, distribution in distributions.items():
        digest, recorded = hashlib.sha256(), {draft.packages / row[0]: row[1:] for row in distribution.record() if row}
        for file in files[name]:
            # A file that two packages have is that of whichever came last.
            contents = _digest_of(file) if owners[file] == 1 else recorded.get(file)
            digest.update(repr((str(file.relative_to(draft.folder)), contents)).encode(errors="surrogateescape"))
        found[name] = digest.hexdigest()
    return found


def size_bytes(draft: Draft, distribution: Distribution) -> int:
    return sum(file.stat().st_size for file in draft.files_of(distribution))


def add_unlisted(draft: Draft, distribution: Distribution, project: Path) -> None:
    """An editable package has all that lies in its folders, whatever its build lists."""
    added = []
    for top in {file.relative_to(draft.folder) for file in draft.files_of(distribution) if file.name == "__init__.py"}:
        package = (draft.folder / top).parent
        if (package.parent / "__init__.py").exists():
            continue
        inner = package.relative_to(draft.packages)
        roots = project, project / "src", *sorted(it for it in project.iterdir() if it.name != "build")
        for source in [it / inner for it in roots if (it / inner / "__init__.py").is_file()][:1]:
            added += [str(inner / name) for name in trees.copy_missing(source, package)]
    with open(distribution.receipt / "RECORD", "a", newline="") as record:
        csv.writer(record).writerows((name, "", "") for name in added)


def archive(draft: Draft, distributions: Iterable[Distribution]) -> bytes:
    paths = {file for it in distributions for file in draft.files_of(it)}
    with zipfile.ZipFile(
        data := io.BytesIO(), "w", zipfile.ZIP_DEFLATED, compresslevel=1, strict_timestamps=False
    ) as out:
        for path in sorted(paths):
            out.write(path, path.relative_to(draft.folder))
    return data.getvalue()


def unpack(data: bytes, draft: Draft) -> None:
    with zipfile.ZipFile(io.BytesIO(data)) as opened:
        for info in opened.infolist():
            # A namespace's `__init__.py` may be there already, as a link into uv's cache.
            (draft.folder / info.filename).unlink(missing_ok=True)
            os.chmod(opened.extract(info, draft.folder), info.external_attr >> 16 & 0o777)


def _from_wheel(draft: Draft, distribution: Distribution) -> list[Path]:
    """Each version of an installer has its own text for an entry point's script."""
    points = importlib.metadata.PathDistribution(distribution.receipt).entry_points
    scripts = {draft.python.with_name(it.name) for it in points if it.group in ("console_scripts", "gui_scripts")}
    files = (it for it in draft.files_of(distribution) if it not in scripts)
    return [it for it in files if distribution.receipt not in it.parents or it.name in _WHEELS_OWN]


def _digest_of(path: Path) -> str:
    digest = hashlib.sha256()
    with open(path, "rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            digest.update(chunk)
    return digest.hexdigest()
