"""Makes a worker look like the driver whose code it runs: its path, directory and variables."""

from __future__ import annotations

import contextlib
import importlib
import os
import sys
from pathlib import Path

from upwell._core import ray_libraries
from upwell._core.directories import planters
from upwell._core.marks import JOB_VARIABLE, Mark
from upwell._core.process import Attachment, Package, Program, process
from upwell._core.recording import unrecorded
from upwell._core.sources import importer, outline
from upwell._native import TaskContext
from upwell._worker.effects import gpus
from upwell._worker.replay import children, own_modules
from upwell._worker.run import cores, inherited_settings
from upwell._worker.startup.fork_server import Origin, Start, expand, is_set_later
from upwell._worker.startup.freshness import Preloaded
from upwell.exceptions import RuntimeEnvSetupError


class Outdated(Exception):
    """This process has loaded a module, or was started with variables, that its program must not have."""


class Surroundings:
    def __init__(self) -> None:
        self.preloaded = Preloaded()
        self.origin = Origin()
        self.token = ""
        self.paths: list[list[str]] = []
        """The callers' search paths that this worker's agrees with."""
        self._first: Attachment | None = None
        self.folders: list[Path] = []
        """Those of the `runtime_env`."""
        self._leading: list[str] = []

    def enter(self, attachment: Attachment, path: list[str]) -> None:
        program = attachment.program
        tasks_own = importer.tasks_own_path()
        if is_new := self._first is None:
            self._leading = self._enter_first(attachment, path)
        # The driver has these ahead of the folder from which its `working_dir` was made.
        uri = program.environment.working_dir and program.environment.working_dir.uri
        ahead = path[: path.index(uri)] if uri and uri in path else []
        if is_new and uri in path:
            own_modules.originals[str(self.folders[0])] = path[len(ahead) + 1]
        tasks_own = [entry for entry in tasks_own if entry not in path]
        # A caller that has the same files has put them in their place already.
        leading = [] if self.folders and all(str(it) in path for it in self.folders) else self._leading
        if leading and ray_libraries.FOLDER in path:  # A folder of PYTHONPATH may have the real Ray.
            leading = [*map(str, self.folders), ray_libraries.FOLDER, *leading]
        merged = [it for it in dict.fromkeys([*tasks_own, *ahead, *leading, *path, *sys.path]) if it != uri]
        if program.environment.interpreter:
            from upwell._worker.startup import interpreters

            merged = interpreters.with_packages_first(merged, [*tasks_own, *self._leading])
        if merged != sys.path:
            if not is_new and outline.would_import_otherwise(merged):
                raise Outdated
            sys.path[:], self.paths = merged, []
        if path not in self.paths:
            self.paths.append(path)
        importer.given_path.update(set(merged) - set(tasks_own))
        own_modules.enter(attachment)
        cores.use(program)
        self.token = program.token

    def check_files(self) -> None:
        """Before each step, since /tmp may have been cleaned."""
        if not (self.folders and (attachment := self._first)):
            return
        from upwell._worker.startup.packages import is_intact

        with unrecorded():
            if not all(map(is_intact, self.folders)):
                environment = attachment.program.environment
                _unpack([environment.working_dir, *environment.modules], attachment)
            try:
                os.getcwd()
            except FileNotFoundError:  # Another worker may have made it again.
                with contextlib.suppress(OSError):
                    os.chdir(os.readlink("/proc/self/cwd").removesuffix(" (deleted)"))

    def note_removals(self) -> None:
        """After each step, if there are any `folders`."""
        from upwell._worker.startup import inventory

        inventory.end_step(self.folders, children.has_children)

    def _enter_first(self, attachment: Attachment, path: list[str]) -> list[str]:
        """Returns what the `runtime_env` puts at the front of the search path."""
        program = attachment.program
        environment = program.environment
        if self.origin.has_failed:
            TaskContext(attachment.session).retire()
            names = ", ".join(environment.env_vars)
            given = "this runtime_env" if environment.interpreter else f"the env_vars {names}"
            raise RuntimeEnvSetupError(f"Python does not start with {given}. Its node's log says why.")
        if self.origin.mailbox and not environment.interpreter:
            self.origin.report(Start(expand(environment.env_vars)))
            raise Outdated
        if self.preloaded.are_outdated():
            raise Outdated
        folders = _unpack([environment.working_dir, *environment.modules], attachment)
        directory = folders[0] if environment.working_dir else program.directory
        with contextlib.suppress(OSError):
            process.stray_directory = os.getcwd()
        _enter_directory(directory, program)
        if environment.interpreter:
            self._enter_interpreter(attachment)
        sys.path[:] = dict.fromkeys([*folders, *path, *sys.path])
        inherited_settings.note_folder()
        leading = self._set_variables(environment.env_vars, folders, directory)
        os.environ["RAY_JOB_ID"] = program.job
        if program.mark or program.is_detached_from_job:
            Mark(program.mark, attachment.session)
        if program.mark:
            if program.sources:
                os.environ[JOB_VARIABLE] = program.sources.driver
            if "UPWELL_ADDRESS" not in environment.env_vars:
                os.environ["UPWELL_ADDRESS"] = "auto"  # So the programs that a job starts use its cluster too.
        importlib.invalidate_caches()
        self._first, self.folders = attachment, list(map(Path, folders))
        return leading

    def _enter_interpreter(self, attachment: Attachment) -> None:
        from upwell._worker.startup import interpreters  # Its imports are slow, and few programs need them.

        if self.origin.mailbox:
            self.origin.report(interpreters.scout(attachment))
        if self.origin.mailbox or not interpreters.enter(attachment, is_own_python=self.origin.has_variables):
            raise Outdated

    def _set_variables(self, variables: dict[str, str], folders: list[str], directory: str) -> list[str]:
        """Those that the process was not started with. Returns the folders of PYTHONPATH, if that is among them."""
        entries = []
        has_path = folders or "PYTHONPATH" in variables
        if self.origin.has_variables:
            variables = {name: value for name, value in variables.items() if is_set_later(name, value)}
        os.environ.update(expand(variables))
        if has_path:  # The folders are added for the sake of subprocesses.
            entries = [*folders, *filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep))]
            os.environ["PYTHONPATH"] = os.pathsep.join(entries)
        if ray_libraries.FOLDER in sys.path and ray_libraries.FOLDER not in (
            inherited := os.environ.get("PYTHONPATH", "")
        ):
            os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [ray_libraries.FOLDER, inherited]))
        gpus.show(variables)
        return [os.path.normpath(os.path.join(directory, it)) for it in entries]


def _enter_directory(directory: str, program: Program) -> None:
    """This machine may not have it, and most code does not care. Or a stranger may have made it here."""
    if planters(directory) <= {os.geteuid(), *program.directory_owners}:
        with contextlib.suppress(OSError):
            os.chdir(directory)
            process.stray_directory = None


def _unpack(packages: list[Package | None], attachment: Attachment) -> list[str]:
    if not any(packages):
        return []
    from upwell._worker.startup.packages import folder_of  # Its imports are slow, and few programs need them.

    return [folder_of(package, attachment.program.job, attachment.session) for package in packages if package]
