"""A virtual environment that is being filled. It lies over the *node's packages*, those of the Python that makes it."""

from __future__ import annotations

import csv
import functools
import json
import os
import re
import shutil
import site
import sys
import sysconfig
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from upwell._installer import tools
from upwell._installer.requirements import Requirements, option_in
from upwell._installer.tools import Shell

FAILURE = "The packages of a runtime_env could not be installed"


class Distribution(NamedTuple):
    version: str
    receipt: Path
    """Its `.dist-info`."""

    @property
    def is_stub(self) -> bool:
        return (self.receipt / "METADATA").is_symlink()

    @property
    def is_built(self) -> bool:
        """From source, by uv."""
        return (self.receipt / "uv_build.json").exists()

    def url(self) -> str | None:
        """Unless it is from an index."""
        origin = self.receipt / "direct_url.json"
        return json.loads(origin.read_bytes())["url"] if origin.exists() else None

    def record(self) -> list[list[str]]:
        """The path of each file, from the folder of packages, with its hash and its size."""
        return list(csv.reader((self.receipt / "RECORD").read_text().splitlines()))


def normalized(name: str) -> str:
    return re.sub(r"[-_.]+", "-", name).lower()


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
    def __init__(self, folder: Path, shell: Shell) -> None:
        self.folder, self.packages, self._shell = folder, packages_folder(folder), shell
        options = "--relocatable", "--allow-existing", "--no-project", "--no-config"
        shell.uv("venv", *options, "--python", sys.executable, folder, failure=FAILURE)
        hook = "".join(f"import site; site.addsitedir({it!a})\n" for it in _nodes_folders())
        (self.packages / "~node.pth").write_text(hook)  # Its name sorts last, so the others' folders come first.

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

    def install(self, requirements: Requirements, *flags: str) -> None:
        requirements, shell = tools.as_pip_would(requirements, self._shell)
        options = [it for it in requirements.options if it not in flags]
        # uv takes a folder's last build from its cache, whatever has been edited, unless the folder is an argument.
        folders = [it for it in requirements.lines if self._is_project(it)]
        lines = [it for it in requirements.lines if it not in folders]
        files = self._write("requirements", lines), self._write("constraints", requirements.constraints)
        words = *flags, *options, "-r", files[0], "-c", files[1], *folders
        shell.uv("pip", "install", *self._python(), *words, failure=FAILURE)

    def check(self) -> None:
        self._shell.uv("pip", "check", *self._python(), failure="The packages of a runtime_env fail their check")

    def _is_project(self, line: str) -> bool:
        is_path = not option_in(line)[0] and line.startswith((".", "/"))
        return is_path and os.path.isdir(os.path.join(self._shell.directory, line.partition("[")[0]))

    def _python(self) -> tuple[str, Path]:
        return "--python", self.folder / "bin" / "python"

    def _write(self, name: str, lines: Sequence[str]) -> str:
        (file := self.folder / f"{name}.txt").write_text("".join(f"{line}\n" for line in lines))
        return str(file)
