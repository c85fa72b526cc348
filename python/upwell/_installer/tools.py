"""Runs uv, and other commands, with a user's settings and within a time limit."""

from __future__ import annotations

import os
import subprocess
import tempfile
import time
from collections.abc import Sequence
from typing import NamedTuple

from upwell.exceptions import RuntimeEnvSetupError

_SHOWN_CHARACTERS = 4000
_OTHER_PYTHONS = "UV_PYTHON", "UV_SYSTEM_PYTHON"


class Shell(NamedTuple):
    """Where commands run, and with what."""

    variables: dict[str, str]
    directory: str
    deadline_s: float | None

    @staticmethod
    def within(timeout_s: float | None, variables: dict[str, str], directory: str) -> Shell:
        return Shell(variables, directory, timeout_s and time.monotonic() + timeout_s)

    def run(self, command: Sequence[str | os.PathLike[str]], failure: str, *, name: str = "") -> str:
        """Returns what it has printed."""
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
                cause = f"{name or os.path.basename(command[0])} ended with status {status}" if status else None
            except subprocess.TimeoutExpired:
                cause = "it took longer than runtime_env['config']['setup_timeout_seconds'] allows"
            except OSError as error:
                cause = str(error)
            output.seek(0)
            text = output.read().decode(errors="replace").strip()
        if cause:
            raise RuntimeEnvSetupError(f"{failure}: {cause}.\n{text[-_SHOWN_CHARACTERS:]}".strip())
        return text

    def uv(self, *words: str | os.PathLike[str], failure: str) -> None:
        from uv import find_uv_bin

        self.without(*_OTHER_PYTHONS).run([find_uv_bin(), "--color=never", *words], failure)

    def without(self, *names: str) -> Shell:
        return self._replace(variables={name: value for name, value in self.variables.items() if name not in names})
