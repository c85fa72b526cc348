"""Makes a worker look like the driver whose code it runs: its path, directory and variables."""

from __future__ import annotations

import contextlib
import importlib
import os
import sys

from upwell._core import ray_libraries
from upwell._core.code import planters
from upwell._core.marks import Mark
from upwell._core.process import Attachment, Package, process
from upwell._native import TaskContext
from upwell._worker.effects import gpus
from upwell._worker.replay import own_modules
from upwell._worker.run import cores
from upwell._worker.startup.fork_server import Origin, expand, is_set_later
from upwell._worker.startup.freshness import Preloaded
from upwell.exceptions import RuntimeEnvSetupError


class Outdated(Exception):
    """This process has loaded a module, or was started with variables, that its program must not have."""


class Surroundings:
    def __init__(self) -> None:
        self.preloaded = Preloaded()
        self.origin = Origin()
        self.token = ""
        self._is_entered = False

    def enter(self, attachment: Attachment, path: list[str]) -> None:
        program = attachment.program
        if self._is_entered:
            sys.path[:] = dict.fromkeys([*sys.path, *path])
        else:
            self._enter_first(attachment, path)
        own_modules.enter(attachment)
        cores.use(program)
        self.token = program.token

    def _enter_first(self, attachment: Attachment, path: list[str]) -> None:
        program = attachment.program
        environment = program.environment
        if self.origin.has_failed:
            TaskContext(attachment.session).retire()
            names = ", ".join(environment.env_vars)
            raise RuntimeEnvSetupError(f"Python does not start with the env_vars {names}. Its node's log says why.")
        if self.origin.mailbox:
            self.origin.report(environment.env_vars)
        if self.origin.mailbox or self.preloaded.are_outdated():
            raise Outdated
        folders = _unpack([environment.working_dir, *environment.modules], attachment)
        sys.path[:] = dict.fromkeys([*folders, *path, *sys.path])
        directory = folders[0] if environment.working_dir else program.directory
        # This machine may not have it, and most code does not care. Or a stranger may have made it here.
        with contextlib.suppress(OSError):
            process.stray_directory = os.getcwd()
        if planters(directory) <= {os.geteuid(), *program.directory_owners}:
            with contextlib.suppress(OSError):
                os.chdir(directory)
                process.stray_directory = None
        self._set_variables(environment.env_vars, folders, directory)
        if program.mark:
            Mark(program.mark)
            if "UPWELL_ADDRESS" not in environment.env_vars:
                os.environ["UPWELL_ADDRESS"] = "auto"  # So the programs that a job starts use its cluster too.
        importlib.invalidate_caches()
        self._is_entered = True

    def _set_variables(self, variables: dict[str, str], folders: list[str], directory: str) -> None:
        """Those that the process was not started with."""
        has_path = folders or "PYTHONPATH" in variables
        if self.origin.has_variables:
            variables = {name: value for name, value in variables.items() if is_set_later(name, value)}
        os.environ.update(expand(variables))
        if has_path:  # The folders are added for the sake of subprocesses.
            entries = [*folders, *filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep))]
            os.environ["PYTHONPATH"] = os.pathsep.join(entries)
            sys.path[:] = dict.fromkeys([*(os.path.normpath(os.path.join(directory, it)) for it in entries), *sys.path])
        if ray_libraries.FOLDER in sys.path and ray_libraries.FOLDER not in (
            inherited := os.environ.get("PYTHONPATH", "")
        ):
            os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [ray_libraries.FOLDER, inherited]))
        gpus.show()


def _unpack(packages: list[Package | None], attachment: Attachment) -> list[str]:
    if not any(packages):
        return []
    from upwell._worker.startup.packages import folder_of  # Its imports are slow, and few programs need them.

    return [folder_of(package, attachment.program.job, attachment.session) for package in packages if package]
