"""Makes a worker look like the driver whose code it is about to run: its path, directory, variables and modules."""

from __future__ import annotations

import contextlib
import importlib
import os
import site
import sys
from types import ModuleType

from upwell._process import Program
from upwell._worker import gpus

_REMEMBERED_PROGRAMS = 8


class Surroundings:
    def __init__(self) -> None:
        self.token = ""
        self._own_path = sys.path[:]
        self._own_modules = list(sys.modules)
        self._displaced_variables: dict[str, str | None] = {}
        self._modules_by_token: dict[str, dict[str, ModuleType]] = {}

    def enter(self, program: Program, path: list[str]) -> None:
        if program.token == self.token:
            sys.path[:] = dict.fromkeys([*sys.path, *path])
            return
        if self.token:
            self._swap_modules(program.token)
        self.token = program.token
        sys.path[:] = dict.fromkeys([*path, program.directory, *self._own_path])
        with contextlib.suppress(OSError):  # This machine may not have it, and most code does not care.
            os.chdir(program.directory)
        self._swap_variables(program.env_vars)

    def _swap_variables(self, variables: dict[str, str]) -> None:
        for name, value in self._displaced_variables.items():
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value
        self._displaced_variables = {name: os.environ.get(name) for name in variables}
        os.environ.update(variables)
        gpus.show()

    def _swap_modules(self, token: str) -> None:
        """Another program may have other files under the same names, or the same files after an edit."""
        remembered = self._modules_by_token
        remembered[self.token] = {name: sys.modules.pop(name) for name in self._users_modules()}
        sys.modules.update(remembered.pop(token, {}))
        if len(remembered) > _REMEMBERED_PROGRAMS:
            del remembered[next(iter(remembered))]
        importlib.invalidate_caches()

    def _users_modules(self) -> list[str]:
        """Those of packages that are not installed, and have no extension, which could not be loaded twice."""
        installed = (os.path.dirname(os.__file__), *site.getsitepackages(), site.getusersitepackages())
        names = sys.modules.keys() - self._own_modules
        own: set[str] = set()
        fixed = {name.partition(".")[0] for name in self._own_modules}
        for name in names:
            # Not by getattr, which would set off a lazy module.
            if file := getattr(sys.modules[name], "__dict__", {}).get("__file__"):
                (fixed if file.startswith(installed) or file.endswith(".so") else own).add(name.partition(".")[0])
        own -= fixed
        return [name for name in names if name.partition(".")[0] in own]
