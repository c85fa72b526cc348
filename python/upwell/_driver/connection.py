"""Connecting a script to a cluster, and letting go of it."""

from __future__ import annotations

import contextlib
import functools
import importlib
import os
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from upwell._core import (
    attached_segments,
    base,
    child_notes,
    environments,
    inherited_context,
    interpreters,
    marks,
    node_labels,
    upcalls,
)
from upwell._core.directories import planters
from upwell._core.process import Attachment, Environment, Program, attached, process
from upwell._core.sources import importer, storing
from upwell._driver import ending, fork_arguments
from upwell._driver.embedded import EmbeddedNode, Size
from upwell._driver.printing import Printer
from upwell._native import Session, running_here
from upwell._remote import option_parsing
from upwell._remote.method import ActorMethod
from upwell._worker.patching.import_hooks import when_imported
from upwell.exceptions import SessionLost
from upwell.job_config import JobConfig

# Ray's settings for parts that we do not have, or that change nothing about what a program computes.
_IGNORED_KEYWORDS = frozenset(
    {
        "cgroup_path",
        "configure_logging",
        "dashboard_host",
        "dashboard_port",
        "enable_resource_isolation",
        "include_dashboard",
        "logging_config",
        "logging_format",
        "logging_level",
        "object_spilling_directory",
        "system_reserved_cpu",
        "system_reserved_memory",
    }
)

_INTERRUPTED_EMBEDDED = "upwell: interrupted. This script's private node ends with it, and so does all its work."
_INTERRUPTED = (
    "upwell: interrupted. What was submitted goes on in the cluster, and its results can be read by their IDs. Actors "
    "end once that is done, unless they are detached. `upwell list tasks` shows what is left; `upwell stop ID` ends it."
)


class Driver(Mapping[str, Any]):
    """What `init()` returns. As a context manager, it shuts down on leaving."""

    dashboard_url = None
    python_version = "{}.{}.{}".format(*sys.version_info)

    def __init__(self, address: str, program: Program, node: EmbeddedNode | None, log_to_driver: bool) -> None:
        self.attachment = Attachment(Session.driver(address), program)
        if node is None:
            _check_python(self.attachment.session)
        self.address_info = _address_info(address, self.attachment)
        self.attachment.session.name_program(program_name(sys.argv[0] if sys.argv else ""))
        self._node = node
        self._has_provisional_work = False
        self._printer = threading.Thread(target=self._print, args=(log_to_driver,), name="upwell-notices", daemon=True)
        self._printer.start()

    def _run_ahead(self) -> None:
        self.attachment.session.run_ahead()
        self._has_provisional_work = self._node is None  # An embedded node's work ends with this process anyway.

    def _save_provisional_work(self) -> None:
        """Only a driver that dies may lose submissions, so one that ends waits for them."""
        try:
            self.attachment.session.flush()
        except SessionLost as error:
            print(f"upwell: this program ran ahead, and its last submissions may be lost: {error}", file=sys.stderr)

    def _run_everything_here(self) -> None:
        from upwell._driver.local.session import LocalSession  # It imports much that nothing else needs.

        session: Any = LocalSession(self.attachment.session)
        self.attachment = self.attachment._replace(session=session)

    def _print(self, log_to_driver: bool) -> None:
        printer = Printer(log_to_driver)
        while (notices := self.attachment.session.next_notices()) is not None:
            for notice in notices:
                printer.show(*notice)
        printer.close()

    def _say_what_becomes_of_work(self, cause: object) -> None:
        if isinstance(cause, KeyboardInterrupt):
            print(_INTERRUPTED_EMBEDDED if self._node else _INTERRUPTED, file=sys.stderr)

    def _close(self) -> None:
        with contextlib.ExitStack() as closing:
            if self._node:
                closing.callback(self._node.stop)
            closing.callback(self._printer.join)
            closing.callback(self.attachment.session.close)
            if self._has_provisional_work:
                self._save_provisional_work()

    def __repr__(self) -> str:
        return f"<Upwell, connected to {self['address']} at node {self['node_id']}>"

    def disconnect(self) -> None:
        shutdown()

    def __getitem__(self, key: str) -> Any:
        return self.address_info[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self.address_info)

    def __len__(self) -> int:
        return len(self.address_info)

    def __enter__(self) -> Driver:
        return self

    def __exit__(self, kind: object, exception: object, traceback: object) -> None:
        if self is _driver:
            self._say_what_becomes_of_work(exception)
        shutdown()


class ScriptConnection(Driver):
    """What `init()` returns to a submitted script or a task, which keeps its worker's session."""

    def __init__(self, attachment: Attachment) -> None:
        self.attachment = attachment
        self.address_info = _address_info("auto", attachment)


def _check_python(session: Session) -> None:
    """Code travels as bytecode, and another minor version's would crash the workers."""
    ours = "{}.{}".format(*sys.version_info)
    if others := {node["labels"].get(node_labels.PYTHON, ours) for node in session.members() if node["alive"]} - {ours}:
        session.close()
        raise ConnectionError(
            f"The cluster runs Python {min(others)}, and this is Python {ours}. Use the same minor version everywhere."
        )


def _address_info(address: str, attachment: Attachment) -> dict[str, Any]:
    node_id = attachment.session.node_id
    return {"address": address, "gcs_address": address, "redis_address": None, "webui_url": None, "node_id": node_id}


started_here: list[str] = []
"""The addresses of this process's `cluster_utils.Cluster`s, the last of which "auto" can stand for."""
after_init: list[Callable[[], None]] = []
"""Called as each `init()` ends. Tune sends what it was given before there was a cluster."""
_lock = threading.RLock()
_driver: Driver | None = None
_has_exited = False


def init(
    address: str | None = None,
    *,
    num_cpus: float | None = None,
    num_gpus: float | None = None,
    resources: dict[str, float] | None = None,
    labels: dict[str, str] | None = None,
    object_store_memory: float | None = None,
    job_config: JobConfig | None = None,
    namespace: str | None = None,
    runtime_env: dict[str, Any] | None = None,
    ignore_reinit_error: bool = False,
    log_to_driver: bool | None = True,
    local_mode: bool | None = False,
    on_divergence: str | None = None,
    run_ahead: bool | None = None,
    **others: Any,
) -> Any:
    """Connects to a cluster, and returns a context manager with its `address_info`. First use does this by itself.

    Args:
        address: as printed by `upwell up`. The default is the one in UPWELL_ADDRESS or RAY_ADDRESS, or else that of the
            cluster that was started on this machine without --dir. If there is none, "auto" fails, while None, like
            "local", starts one node that ends with this process.
        num_cpus, num_gpus, resources, labels, object_store_memory: what that one node has. By default, the machine's.
            They have no effect on a cluster that is running.
        namespace: where this program's actors have their names. By default, one of its own.
        runtime_env: the workers' variables, files and packages. See docs/environments.md.
        ignore_reinit_error: do nothing, rather than raise, if already connected.
        log_to_driver: show what tasks and actors print.
        local_mode: for debugging, run every task and actor in this process, whatever the address. So does setting
            UPWELL_LOCAL_MODE. See docs/debugging.md.
        on_divergence: that option of `remote`, for every function and class that lacks it. The default is the one in
            UPWELL_ON_DIVERGENCE.
        run_ahead: let this program and all its tasks and actors run ahead of the log. That is faster, but a driver that
            dies may lose its last submissions, and the side effects of a process that died may show what never came to
            pass. The default is False, unless UPWELL_RUN_AHEAD is 1. See docs/guarantees.md.
    """
    global _driver
    address = address or others.pop("redis_address", None)
    _check_keywords(others)
    size = Size(num_cpus, num_gpus, resources, object_store_memory, labels, others.get("_memory"))
    size.check()
    if address not in (None, "local") and size._replace(memory=None) != Size():
        raise ValueError(
            "When connecting to an existing cluster, num_cpus, num_gpus, resources, labels and object_store_memory "
            "must not be provided."
        )
    if job_config:
        namespace, runtime_env = namespace or job_config.ray_namespace, runtime_env or job_config.runtime_env
        # Workers are given their driver's path.
        sys.path[:] = dict.fromkeys([*map(os.path.abspath, job_config.code_search_path), *sys.path])
    runtime_env = {} if runtime_env is None else runtime_env
    on_divergence = on_divergence or os.environ.get("UPWELL_ON_DIVERGENCE") or None
    option_parsing.ACTOR.merge({}, {"namespace": namespace, "runtime_env": runtime_env, "on_divergence": on_divergence})
    if process.is_script:
        return _connect_script(namespace, runtime_env, on_divergence, run_ahead)
    run_ahead = _is_run_ahead_configured() if run_ahead is None else run_ahead
    # A child's normal end is `os._exit`, or its pool's signal. Neither lets it save what is provisional.
    run_ahead = run_ahead and not process.parents and not _is_multiprocessing_child()
    if _has_exited:
        raise SessionLost("Python is exiting, and this program has left its cluster.")
    with _lock:
        if is_initialized():
            if ignore_reinit_error:
                return _driver or ScriptConnection(attached())
            raise RuntimeError("Maybe you called init twice by accident? Call shutdown(), or pass ignore_reinit_error.")
        # Gains a terminal for the debugger; there is nothing to measure. Off because nothing is then spread or
        # recovered. Turn it on to step through a task. See journal/one-process-debugging.md.
        local_mode = local_mode or bool(os.environ.get("UPWELL_LOCAL_MODE"))
        found = None if local_mode else resolve(address)
        if found and address is None and not os.environ.get("UPWELL_ADDRESS"):
            why = ", as RAY_ADDRESS says" if os.environ.get("RAY_ADDRESS") else ""
            print(f'upwell: using the cluster at {found}{why}. init("local") starts a private one.', file=sys.stderr)
        jobs_nodes = marks.nodes_of_job(found) if found else None
        driver = _connect(found, size, namespace, log_to_driver is not False)
        try:
            inherited_context.take_parents_refs(driver.attachment.session, driver["address"])
            if run_ahead:
                driver._run_ahead()
            if local_mode:
                driver._run_everything_here()
            session, program = driver.attachment
            archives = dict(others.get("_archives", {}))
            environment = interpreters.extend(program.environment, runtime_env, driver.attachment, archives)
            mark = marks.join_job(session, jobs_nodes) if found else 0
        except BaseException:
            driver._close()
            raise
        program = program.changed(environment=environment._replace(key=0), on_divergence=on_divergence, mark=mark)
        _driver, process.attachment = driver, Attachment(session, program)
        process.address = driver["address"]
        child_notes.note_session(is_parents_cluster=bool(found) and marks.is_jobs_cluster(session, jobs_nodes))
        if child_notes.is_workers_child() or child_notes.command:
            ActorMethod.before_next_call(child_notes.note_call)
        inherited_context.pass_on(importlib.import_module("multiprocessing.process"))
        settings = {
            "namespace": namespace,
            "runtime_env": environments.with_full_paths(runtime_env),
            "on_divergence": on_divergence,
            "_archives": archives,
        }
        inherited_context.last_init = settings | {"address": found or address} if address else {}
        # At its first use, a Ctrl-C could land in the import and leave Python's own lock held.
        importlib.import_module("upwell._core.ref_futures")
        for hook in after_init:
            hook()
        return _driver


def init_at_first_use() -> None:
    """A program stays with the cluster that it, or its parent, last named. A private node would end with it."""
    if threading.current_thread().name.startswith("upwell-"):  # What it does was asked for in an earlier session.
        raise SessionLost("This program has called shutdown().")
    with _lock:
        if is_initialized():
            return
        way_back = inherited_context.way_back()
        init(**way_back.get("init", {}))
        if "packages" in way_back:
            session, program = attached()
            process.attachment = Attachment(
                session, program.changed(environment=inherited_context.environment_in(way_back))
            )
            forget_cluster()


def forget_cluster() -> None:
    """The next first use finds one as a new process would."""
    inherited_context.last_init = {}


def _is_multiprocessing_child() -> bool:
    return "multiprocessing" in sys.modules and sys.modules["multiprocessing"].parent_process() is not None


def program_name(script: str) -> str:
    """For watchers. Its arguments are left out, since they may hold secrets."""
    folder, file = os.path.split(script)
    name = {"__main__.py": os.path.basename(folder), "-c": "python", "": "python"}.get(file, file)
    return name.encode(errors="replace").decode()


# Running ahead gains speed: on eight machines at ea776e26 the main job kept 70.3% of the cores useful, not 46.7%
# (journal/first-comparison.md). Off because it weakens two promises. Turn it on for a program that mostly waits for
# saves, and can bear both. See journal/running-ahead.md.
def _is_run_ahead_configured() -> bool:
    setting = os.environ.get("UPWELL_RUN_AHEAD", "")
    if setting not in ("", "0", "1"):
        raise ValueError(f"UPWELL_RUN_AHEAD must be 0 or 1, not {setting!r}.")
    return setting == "1"


def _connect(address: str | None, size: Size, namespace: str | None, log_to_driver: bool) -> Driver:
    job = os.urandom(16).hex()
    program = Program(
        job, namespace or job, os.getcwd(), Environment(0, {}), has_blas_threads=True, base=base.versions()
    )
    program = program.changed(directory_owners=tuple(sorted(planters(program.directory))))
    if address is not None:
        _watch_segments()
        return Driver(address, program, None, log_to_driver)
    node = EmbeddedNode(size)
    try:
        return Driver(node.await_address(), program, node, log_to_driver)
    except BaseException:
        node.stop()
        raise


@functools.cache
def _watch_segments() -> None:
    when_imported("multiprocessing.shared_memory", attached_segments.adapt)


def shutdown(_exiting_interpreter: bool = False) -> None:
    """Disconnects, and ends the cluster if `init()` started it. On any other cluster, saved work goes on.

    There it first waits until every `Executor` has submitted its waiting calls, unless a Ctrl-C is being handled.
    """
    try:
        if _driver and not _driver._node and not isinstance(sys.exc_info()[1], KeyboardInterrupt):
            for wait in ending.before_disconnect:
                wait()
    finally:
        _disconnect()


def _disconnect() -> None:
    global _driver
    with _lock:
        driver, _driver = _driver, None
        process.has_shut_down = process.is_script
        if driver:
            process.attachment = process.address = None
            storing.end_program()
            driver._close()


def is_initialized() -> bool:
    return process.attachment is not None and not process.has_shut_down


def _connect_script(
    namespace: str | None, runtime_env: dict[str, Any], on_divergence: str | None, run_ahead: bool | None
) -> ScriptConnection:
    """Only these options of `init()` count. The cluster is the one that the script was sent to."""
    session, program = attachment = attached()
    if run_ahead:
        session.run_ahead()
    elif run_ahead is not None and session.runs_ahead:
        raise RuntimeError("This script asks not to run ahead of the log, but was submitted with --run-ahead.")
    while process.has_shut_down and process.leftovers:
        process.leftovers.pop()()  # A group goes after the actors in it.
    environment = interpreters.extend(program.environment, runtime_env, attachment)
    program = program.changed(
        namespace=namespace or program.namespace,
        environment=environment,
        on_divergence=on_divergence or program.on_divergence,
    )
    process.attachment, process.has_shut_down = Attachment(session, program), False
    return ScriptConnection(process.attachment)


def _check_keywords(others: dict[str, Any]) -> None:
    unknown = [name for name, value in others.items() if value is not None and not name.startswith("_")]
    if unknown := sorted(set(unknown) - _IGNORED_KEYWORDS):
        raise RuntimeError(f"Unknown or unsupported keyword argument(s) to init(): {', '.join(unknown)}")


def resolve(address: str | None, *, heeds_variables: bool = True) -> str | None:
    """None stands for an embedded cluster."""
    if heeds_variables and address in (None, "auto"):
        address = os.environ.get("UPWELL_ADDRESS") or os.environ.get("RAY_ADDRESS") or address
    if address is None:
        return running_here()
    if address == "auto" and not started_here and (socket := os.environ.get("UPWELL_SOCKET")):
        return f"unix:{socket}"  # A worker has started this process.
    if address == "auto" and not (address := started_here[-1] if started_here else running_here()):
        raise ConnectionError(
            'init(address="auto") found no UPWELL_ADDRESS, and no running cluster that was started on this machine '
            "without --dir. `upwell up` starts one."
        )
    return None if address == "local" else address


def _at_exit() -> None:
    global _has_exited
    _has_exited = not process.is_worker
    if _driver and not hasattr(sys, "ps1"):  # At a prompt, the last exception need not be why the process is ending.
        _driver._say_what_becomes_of_work(getattr(sys, "last_value", None))
    try:
        for wait in ending.before_exit:
            wait()
    finally:
        shutdown()


def _forget_parent() -> None:
    global _driver, _lock
    if _driver:  # The child goes on with the parent's program, and not with a new one like it.
        forget_cluster()
    _driver, _lock = None, threading.RLock()


importer.watch()
fork_arguments.install()
ending.after_exit_handlers(_at_exit)
os.register_at_fork(after_in_child=_forget_parent)
upcalls.init_at_first_use = init_at_first_use
