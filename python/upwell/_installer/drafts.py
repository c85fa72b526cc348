"""A virtual environment that is being filled. It lies over the *node's packages*, those of the Python that makes it."""

from __future__ import annotations

import csv
import functools
import json
import os
import shutil
import site
import sys
import sysconfig
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from upwell._installer import late_path
from upwell._installer.requirements import normalized
from upwell._installer.tools import Shell

FAILURE = "The packages of a runtime_env could not be installed"
ANYWHERE = "/upwell-environment"
"""Stands for a draft's folder in its scripts, until it is published."""
_HEAD_BYTES = 1024


class Distribution(NamedTuple):
    version: str
    receipt: Path
    """Its `.dist-info`."""

    @property
    def is_stub(self) -> bool:
        return (self.receipt / "METADATA").is_symlink()

    def url(self) -> str | None:
        """Unless it is from an index."""
        origin = self.receipt / "direct_url.json"
        return json.loads(origin.read_bytes())["url"] if origin.exists() else None

    def record(self) -> list[list[str]]:
        """The path of each file, from the folder of packages, with its hash and its size."""
        return list(csv.reader((self.receipt / "RECORD").read_text().splitlines()))


def packages_folder(environment: Path) -> Path:
    return Path(sysconfig.get_path("purelib", "posix_prefix", {"base": environment}))


def distributions_in(folders: Iterable[Any]) -> dict[str, Distribution]:
    """As Python would find them."""
    found: dict[str, Distribution] = {}
    for receipt in (it for folder in folders for it in sorted(Path(folder).glob("*-*.dist-info"))):
        name, version = receipt.stem.rsplit("-", 1)
        if (receipt / "METADATA").exists():
            found.setdefault(normalized(name), Distribution(version, receipt))
    return found


@functools.cache
def _nodes_folders() -> list[str]:
    folders = {*site.getsitepackages(), site.getusersitepackages()}
    return [entry for entry in dict.fromkeys(sys.path) if entry in folders]


def nodes_packages() -> dict[str, Distribution]:
    return distributions_in(_nodes_folders())


class Draft:
    def __init__(self, folder: Path, scratch: Path, shell: Shell) -> None:
        self.folder, self.scratch, self.shell = folder, scratch, shell
        self.packages, self.python = packages_folder(folder), folder / "bin" / "python"
        options = "--relocatable", "--allow-existing", "--no-project", "--no-config", "--no-cache"
        shell.uv("venv", *options, "--python", sys.executable, folder, failure=FAILURE)
        shutil.copy(late_path.__file__, self.packages / "_upwell_late_path.py")
        # pip hides a folder from its builds only if that has a line of its own.
        hook = "".join(f"{it}\nimport site; site.addsitedir({it!a})\n" for it in _nodes_folders())
        # Its name sorts last, so the others' folders come first.
        (self.packages / "~node.pth").write_text(f"import _upwell_late_path\n{hook}")

    def distributions(self) -> dict[str, Distribution]:
        return distributions_in([self.packages])

    def add_stubs(self) -> None:
        """uv looks in one folder for what is installed. A *stub* shows it a node's package, and has no file to lose."""
        present = self.distributions()
        for name, (_, receipt) in nodes_packages().items():
            if name not in present:
                (stub := self.packages / receipt.name).mkdir()
                links = [it for it in ("METADATA", "WHEEL") if (receipt / it).exists()]
                for link in links:
                    (stub / link).symlink_to(receipt / link)
                (stub / "RECORD").write_text("".join(f"{stub.name}/{it},,\n" for it in (*links, "RECORD")))

    def remove_stubs(self) -> None:
        for distribution in self.distributions().values():
            if distribution.is_stub:
                shutil.rmtree(distribution.receipt)

    def write(self, name: str, lines: Sequence[str]) -> Path:
        (file := self.scratch / name).write_text("".join(f"{line}\n" for line in lines), encoding="utf-8")
        return file

    def files_of(self, distribution: Distribution) -> list[Path]:
        """Without bytecode, which a Python adds whenever it likes."""
        paths = {Path(os.path.normpath(self.packages / row[0])) for row in distribution.record() if row}
        return sorted(it for it in paths if it.parent.name != "__pycache__" and it.is_file())

    def point_scripts_at(self, folder: Path | str, was: Path | str) -> None:
        """pip begins each with the full path of its Python."""
        old, new = (os.fsencode(f"{it}/bin/python") for it in (was, folder))
        for script in (it for it in (self.folder / "bin").iterdir() if it.is_file() and not it.is_symlink()):
            with open(script, "r+b") as file:
                if (head := file.read(_HEAD_BYTES)).startswith(b"#!") and old in head:
                    text = head.replace(old, new) + file.read()
                    file.seek(0)
                    file.write(text)
                    file.truncate()
