"""Makes a worker look like the driver whose code it is about to run: its path, directory, variables and modules."""

from __future__ import annotations

import contextlib
import importlib
import os
import re
import site
import sys
import time
from types import ModuleType

from upwell._process import Attachment, Package
from upwell._worker import freshness, gpus

_REMEMBERED_PROGRAMS = 8
_THREADS = "OMP_NUM_THREADS"
# Read as the template starts, before it sets a default.
_NODES_THREADS = os.environ.get(_THREADS)


class Outdated(Exception):
    """This process has loaded a version of some module that the program it is entering would not."""


class Surroundings:
    def __init__(self) -> None:
        self.preloaded = freshness.Preloaded()
        self._first_entered_at: float | None = None
        self.token = ""
        self._setting = ""
        self._own_path = sys.path[:]
        self._own_modules = list(sys.modules)
        self._displaced_variables: dict[str, str | None] = {}
        self._modules_by_setting: dict[str, dict[str, ModuleType]] = {}

    def enter(self, attachment: Attachment, path: list[str]) -> None:
        program = attachment.program
        environment = program.environment
        if (setting := _setting_of(attachment)) == self._setting:
            sys.path[:] = dict.fromkeys([*sys.path, *path])
        else:
            folders = _unpack([environment.working_dir, *environment.modules], attachment)
            if self._setting:
                self._swap_modules(setting)
            self._setting = setting
            sys.path[:] = dict.fromkeys([*folders, *path, *self._own_path])
            with contextlib.suppress(OSError):  # This machine may not have it, and most code does not care.
                os.chdir(folders[0] if environment.working_dir else program.directory)
            self._swap_variables(environment.env_vars, folders)
            self._check_modules()
        if _THREADS not in environment.env_vars:
            os.environ[_THREADS] = _NODES_THREADS or str(program.cores)
        self.token = program.token

    def has_modules_of(self, attachment: Attachment) -> bool:
        """Whether the modules that were imported for this program are still those that it would be given."""
        setting = _setting_of(attachment)
        return setting == self._setting or setting in self._modules_by_setting

    def _check_modules(self) -> None:
        if self.preloaded.are_outdated():
            raise Outdated
        if self._first_entered_at is None:
            self._first_entered_at = time.time()
            return
        names = [name for name in sys.modules.keys() - self._own_modules if name.partition(".")[0] != "upwell"]
        if freshness.any_outdated(names, self._first_entered_at):
            raise Outdated

    def _swap_variables(self, variables: dict[str, str], folders: list[str]) -> None:
        for name, value in self._displaced_variables.items():
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value
        variables = {name: _expand(value) for name, value in variables.items()}
        if folders:  # For the sake of subprocesses.
            inherited = variables.get("PYTHONPATH") or os.environ.get("PYTHONPATH")
            variables["PYTHONPATH"] = os.pathsep.join(filter(None, [*folders, inherited]))
        if "PYTHONPATH" in variables:
            sys.path[:] = dict.fromkeys([*filter(None, variables["PYTHONPATH"].split(os.pathsep)), *sys.path])
        self._displaced_variables = {name: os.environ.get(name) for name in variables}
        os.environ.update(variables)
        gpus.show()

    def _swap_modules(self, setting: str) -> None:
        """Another program may have other files under the same names, or the same files after an edit."""
        remembered = self._modules_by_setting
        remembered[self._setting] = {name: sys.modules.pop(name) for name in self._users_modules()}
        sys.modules.update(remembered.pop(setting, {}))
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


def _setting_of(attachment: Attachment) -> str:
    return f"{attachment.program.job}/{attachment.program.environment.key}"


def _unpack(packages: list[Package | None], attachment: Attachment) -> list[str]:
    if not any(packages):
        return []
    from upwell._worker.packages import folder_of  # Its imports are slow, and few programs need them.

    return [folder_of(package, attachment.program.job, attachment.session) for package in packages if package]


def _expand(value: str) -> str:
    """`${NAME}` stands for the node's own value of that variable, or for nothing."""
    return re.sub(r"\$\{[A-Z0-9_]+\}", "", os.path.expandvars(value))
