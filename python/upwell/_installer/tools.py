"""Runs uv, and other commands, with a user's settings and within a time limit."""

from __future__ import annotations

import configparser
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from typing import NamedTuple

from upwell._installer.requirements import Requirements, option_in
from upwell.exceptions import RuntimeEnvSetupError

_SHOWN_BYTES = 4000
_PIPS_OWN_OPTIONS = frozenset(
    {"--disable-pip-version-check", "--no-input", "--no-warn-conflicts", "--no-warn-script-location", "--prefer-binary"}
)
_PIPS_SOURCES = "index-url", "extra-index-url", "find-links", "trusted-host", "no-index"
_OTHER_PYTHONS = "UV_PYTHON", "UV_SYSTEM_PYTHON"


class Shell(NamedTuple):
    """Where commands run, and with what."""

    variables: dict[str, str]
    directory: str
    deadline_s: float | None

    @staticmethod
    def within(timeout_s: float | None, variables: dict[str, str], directory: str) -> Shell:
        return Shell(variables, directory, timeout_s and time.monotonic() + timeout_s)

    def run(self, command: Sequence[str | os.PathLike[str]], failure: str) -> str:
        """Returns the end of what it has printed."""
        # A pipe would stay open for as long as any compiler that it had started.
        with tempfile.TemporaryFile() as output:
            try:
                status = subprocess.run(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env=self.variables,
                    cwd=self.directory,
                    timeout=self.deadline_s and self.deadline_s - time.monotonic(),
                ).returncode
                cause = f"{os.path.basename(command[0])} ended with status {status}" if status else None
            except subprocess.TimeoutExpired:
                cause = "it took longer than runtime_env['config']['setup_timeout_seconds'] allows"
            except OSError as error:
                cause = str(error)
            output.seek(max(0, output.seek(0, os.SEEK_END) - _SHOWN_BYTES))
            text = output.read().decode(errors="replace").strip()
        if cause:
            raise RuntimeEnvSetupError(f"{failure}: {cause}.\n{text}".strip())
        return text

    def uv(self, *words: str | os.PathLike[str], failure: str) -> None:
        from uv import find_uv_bin

        variables = {name: value for name, value in self.variables.items() if name not in _OTHER_PYTHONS}
        self._replace(variables=variables).run([find_uv_bin(), "--color=never", *words], failure)


def as_pip_would(requirements: Requirements, shell: Shell) -> tuple[Requirements, Shell]:
    """uv reads none of pip's settings, and so would ask the public index for what a private one has."""
    if requirements.installer != "pip":
        return requirements, shell
    settings, lines = _pips_settings(shell.variables), []
    given = {option_in(it)[0] for it in (*requirements.lines, *requirements.options)}
    for name in _PIPS_SOURCES:
        for value in settings.get(name, "").split():
            if name == "no-index":
                lines += ["--no-index"] * (value.lower() in ("1", "true", "yes", "on"))
            elif name == "find-links" and "://" not in value:
                path = os.path.join(shell.directory, os.path.expanduser(value))
                lines += [f"--find-links {path}"] * os.path.exists(path)
            elif name != "index-url" or "--index-url" not in given:
                lines.append(f"--{name} {value}")
    defaults = {"UV_INDEX_STRATEGY": "unsafe-best-match"}  # The newest of all indexes.
    defaults |= {"SSL_CERT_FILE": settings["cert"]} if "cert" in settings else {}
    options = tuple(it for it in requirements.options if it not in _PIPS_OWN_OPTIONS)
    requirements = requirements._replace(lines=(*lines, *requirements.lines), options=options)
    return requirements, shell._replace(variables=defaults | shell.variables)


def _pips_settings(variables: dict[str, str]) -> dict[str, str]:
    home, named = variables.get("HOME", ""), variables.get("PIP_CONFIG_FILE", "")
    folders = "/etc/xdg/pip", "/etc", f"{home}/.pip", f"{variables.get('XDG_CONFIG_HOME', f'{home}/.config')}/pip"
    files = [] if named == os.devnull else [*(f"{it}/pip.conf" for it in (*folders, sys.prefix)), named]
    parser = configparser.RawConfigParser(strict=False)
    with contextlib.suppress(configparser.Error, UnicodeError):
        parser.read(files)
    found = [item for section in ("global", "install") if section in parser for item in parser[section].items()]
    found += [(name.removeprefix("PIP_"), value) for name, value in variables.items() if name.startswith("PIP_")]
    return {name.lower().replace("_", "-"): value for name, value in found}
