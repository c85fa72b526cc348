"""What this process is part of, and what each of its threads is running."""

from __future__ import annotations

import os
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol

from upwell import _native
from upwell._core import upcalls

if TYPE_CHECKING:
    from collections import Counter
    from collections.abc import Callable
    from types import FrameType

    from upwell._commands.script import Script
    from upwell._installer.requirements import Requirements
    from upwell._native import ObjectRef, Run, Session
    from upwell._worker.run.actors import ActorInstance
    from upwell._worker.steps.mending import Mender
    from upwell.util._feasibility import Bundle

RELOADED = ".upwell-reloaded/"
"""An archive keeps its files as they were first read. The modules that have been reloaded follow, in this folder."""


class Package(NamedTuple):
    """Files from a `runtime_env`. They are a value like any other, which the code that needs them holds."""

    digest: str
    """Of the files as they were first read. If modules have been reloaded since, a dot and the revision follow."""
    archive: ObjectRef[bytes]

    @property
    def first_digest(self) -> str:
        return self.digest.partition(".")[0]

    @property
    def revision(self) -> str:
        """The program's edition, a hyphen and the archive's digest."""
        return self.digest.partition(".")[2]

    @property
    def uri(self) -> str:
        return f"upwell://{self.digest}.zip"


class Sources(NamedTuple):
    """The program's own modules: see `sources`."""

    layers: tuple[Package, ...]
    since: float
    """When the first were read, by the clock."""
    driver: str


class Interpreter(NamedTuple):
    """From `pip` or `uv`, and `py_executable`: see `interpreters`."""

    requirements: Requirements | None = None
    lock: Package | None = None
    """The result of the task that locks them."""
    command: str = ""
    timeout_s: float | None = None


class Environment(NamedTuple):
    key: int
    """0 for the driver's own, and otherwise a hash of the rest."""
    env_vars: dict[str, str]
    working_dir: Package | None = None
    modules: tuple[Package, ...] = ()
    interpreter: Interpreter | None = None

    def describe(self) -> dict[str, Any]:
        """As a `runtime_env`."""
        fields: dict[str, Any] = {
            "env_vars": dict(sorted(self.env_vars.items())),
            "working_dir": self.working_dir and self.working_dir.uri,
            "py_modules": [package.uri for package in self.modules],
        }
        if self.interpreter:
            requirements, _, fields["py_executable"], _ = self.interpreter
            fields |= {requirements.installer: requirements.describe()} if requirements else {}
        return {name: value for name, value in fields.items() if value}

    def __reduce__(self) -> tuple[Any, ...]:
        """An image of format 37 knows of no interpreter."""
        return Environment, self[: None if self.interpreter else -1]


class Submitter(NamedTuple):
    """What a submitted script cannot be sure to find on its own machine."""

    packages: dict[tuple[str, bool, tuple[str, ...]], Package]
    """For the `runtime_env`s that its source spells out: by path, whether that is a module, and what is excluded."""
    places: dict[str, object]
    """Where each of those paths led, and the submitter's directory, as `submitted_folders.place_of` has it."""


class Membership(NamedTuple):
    """The placement group that a job runs in. The job holds it, so this need not."""

    id: bytes
    listing: tuple[list[dict[str, float]], str, str, list[Bundle]]
    captures: bool


class Program(NamedTuple):
    """One `init()` of one driver, and what a task or an actor inherits from whoever made it. It travels with code."""

    job: str
    """Random, since the IDs of an embedded cluster are the same on every run."""
    namespace: str
    directory: str
    environment: Environment
    group: Membership | None = None
    cores: int = 1
    """How many threads a numerical library should start."""
    on_divergence: str | None = None
    """For the functions and classes that do not say."""
    is_pinned: bool = False
    """The job may run on one node only."""
    token: str = ""
    """Tells this from any other, and is the same on a replay."""
    directory_owners: tuple[int, ...] = ()
    """Of `directory` on the driver's machine, as `directories.planters` has them."""
    mark: int = 0
    """Of the submitted job whose stop ends this work: see `marks`. What is detached has none."""
    sources: Sources | None = None
    """A driver adds them as it stores code."""
    edition: int = 0
    """How often its driver has reloaded a module that had changed."""
    submitter: Submitter | None = None
    has_blas_threads: bool = False
    """A program of the first release computed on one, and its replays must give the same sums."""
    base: str = ""
    """Its driver's versions of what every worker begins with. Only results that those have made are left to lineage."""
    may_pause: bool = False
    """Its job was submitted to pause at errors."""
    is_detached_from_job: bool = False
    """It has no mark, but what it prints is still that job's."""

    @property
    def is_of_first_release(self) -> bool:
        return not self.has_blas_threads

    def changed(self, **fields: Any) -> Program:
        job, namespace, _, environment, group, cores, on_divergence, is_pinned, *_ = program = self._replace(**fields)
        bundle_slot = group and (group.id, group.captures)
        traits = job, namespace, environment.key, cores, on_divergence, is_pinned, bundle_slot, program.mark
        return program._replace(token=repr((*traits, program.edition) if program.edition else traits))

    def __reduce__(self) -> tuple[Any, ...]:
        """A program of the first release may still have workers of that release, which were restored from images."""
        is_new = self.sources or self.submitter or self.edition or self.has_blas_threads
        first_left = "is_detached_from_job" if self.may_pause else "may_pause" if is_new else "sources"
        return Program, self[: None if self.is_detached_from_job else self._fields.index(first_left)]

    def refs(self) -> list[ObjectRef[Any]]:
        """Those of its files."""
        layers, sent = self.sources.layers if self.sources else (), self.submitter.packages if self.submitter else {}
        _, _, working_dir, modules, interpreter = self.environment
        packages = working_dir, *modules, *layers, *sent.values(), interpreter and interpreter.lock
        return [package.archive for package in packages if package]


class Attachment(NamedTuple):
    session: Session
    program: Program


class SnapshotHook(Protocol):
    """A part of a worker that has something which an image of its process cannot hold."""

    def before_snapshot(self) -> list[int]:
        """Returns the descriptors that it will replace in a restored process."""

    def after_snapshot(self, *, is_restored: bool) -> None: ...


class Engine:
    """The classes that go with a session. The debugging mode has its own."""

    Template = _native.Template
    Caller = _native.Caller
    TaskContext = _native.TaskContext


class Process:
    engine = Engine

    def __init__(self) -> None:
        self.parents: tuple[str, Program] | None = None
        """The address and the program of the process that this was forked from, if that was connected."""
        self.parents_session: Session | None = None
        self.kindred_sessions: set[Session] = set()
        """One of this process, and those of its ancestors whose refs that can use."""
        self.forget()

    @property
    def is_script(self) -> bool:
        return self.script is not None

    def forget(self) -> None:
        self.attachment: Attachment | None = None
        self.address: str | None = None
        """A driver's."""
        self.is_worker = False
        self.script: Script | None = None
        """The submitted one that this worker runs, whose `init()` finds it connected already."""
        self.mender: Mender | None = None
        """Set in a worker of a job that pauses at errors."""
        self.has_shut_down = False
        """That script has called `shutdown()`, though its worker stays connected."""
        self.leftovers: list[Callable[[], None]] = []
        """Each ends something that the script has made, and that its next `init()` must not find in the way."""
        self.task: tuple[str, str, int | None] | None = None
        """The name, the driver and the `max_retries` of the latest, for the sake of its other threads."""
        self.task_run: Run | None = None
        """That task, until it ends."""
        self.has_asked_about_run = False
        """Code has asked for a task's ID, resources or worker, which a re-run would not share. A cache may hold the
        answer, so this lasts."""
        self.actor: ActorInstance | None = None
        self.output_snapshots_tried = 0
        self.stopped_s = 0.0
        """For how long output snapshots have kept its threads from running."""
        self.begin_output_snapshots: Callable[[], None] = lambda: None
        self.resume_output_snapshots: Callable[[], None] = lambda: None
        self.end_output_snapshots: Callable[[], None] = lambda: None
        self.has_output_snapshots: Callable[[], bool] = bool
        self.begin_turns: Callable[[FrameType], Any] | None = None
        """If an actor's own code is behind that frame, it takes turns from now on, and this gives the logical
        thread."""
        self.stray_directory: str | None = None
        """The node's own, in which a worker has stayed since this machine lacks its program's."""
        self.gpu_ids: list[int | str] = []
        self.snapshot_hooks: list[SnapshotHook] = []


class Thread(threading.local):
    """Set while a worker's thread runs a step. Other threads go by the process."""

    attachment: Attachment | None = None
    run: Run | None = None
    label = ""
    function: Any = None
    classes_named: Counter[str] | None = None
    is_in_mender = False


process = Process()
thread = Thread()


def attached() -> Attachment:
    """The calling thread's session and program. The first use in a driver connects."""
    return thread.attachment or process.attachment or _attach()


def _attach() -> Attachment:
    upcalls.init_at_first_use()
    return attached()


def current_address() -> str:
    """What another driver would connect to. A worker knows only its own node's socket."""
    attached()
    return process.address or f"unix:{os.environ['UPWELL_SOCKET']}"


def address_for_child() -> str:
    """The nodes that this process was given may have gone since."""
    given, slash, fingerprint = current_address().partition("/")
    return ",".join(dict.fromkeys([*given.split(","), *attached().session.contacts])) + slash + fingerprint


class _Forking(threading.local):
    address: str | None = None
    pins: object = None
    """While the child has this, the arrays that it inherits stay where they are in the node's memory."""


_forking = _Forking()
_inherited: list[object] = []


def _before_fork() -> None:
    if process.attachment:
        _forking.pins = process.attachment.session.lend_to_child()
        _forking.address = process.address and address_for_child()


def _after_fork() -> None:
    _forking.pins = _forking.address = None


def _forget_parent() -> None:
    if attachment := thread.attachment or process.attachment:
        address = _forking.address or process.address or f"unix:{os.environ.get('UPWELL_SOCKET')}"
        process.parents = address, attachment.program
        process.parents_session = attachment.session if process.engine is Engine else None
    _inherited.append(_forking.pins)
    process.forget()
    vars(thread).clear()


os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_forget_parent)
