"""Connecting a script to a cluster, and letting go of it."""

from __future__ import annotations

import atexit
import contextlib
import os
import sys
import threading
from typing import Any

from upwell import _options
from upwell._embedded import EmbeddedNode
from upwell._native import Session
from upwell._process import Attachment, Program, attached, process

# Ray's settings for parts that we do not have, or that change nothing about what a program computes.
_IGNORED_KEYWORDS = frozenset(
    {
        "configure_logging",
        "dashboard_host",
        "dashboard_port",
        "enable_resource_isolation",
        "include_dashboard",
        "local_mode",
        "logging_config",
        "logging_format",
        "logging_level",
        "object_spilling_directory",
    }
)


class Driver:
    """What `init()` returns. As a context manager, it shuts down on leaving."""

    dashboard_url = None

    def __init__(self, address: str, program: Program, node: EmbeddedNode | None, log_to_driver: bool) -> None:
        self.attachment = Attachment(Session.driver(address), program)
        self.address_info = {"address": address, "node_id": self.attachment.session.node_id}
        self._node = node
        self._printer = threading.Thread(target=self._print, args=(log_to_driver,), name="upwell-notices", daemon=True)
        self._printer.start()

    def _print(self, log_to_driver: bool) -> None:
        while (notices := self.attachment.session.next_notices()) is not None:
            for stream, source, text in notices:
                if log_to_driver or stream == "warning":
                    prefix = "upwell: warning: " if stream == "warning" else f"({source}) "
                    output = sys.stdout if stream == "stdout" else sys.stderr
                    with contextlib.suppress(OSError, ValueError):  # The script may have closed it.
                        output.write("".join(f"{prefix}{line}\n" for line in text.splitlines()))
                        output.flush()

    def _close(self) -> None:
        try:
            self.attachment.session.close()
            self._printer.join()
        finally:
            if self._node:
                self._node.stop()

    def disconnect(self) -> None:
        shutdown()

    def __getitem__(self, key: str) -> str:
        return self.address_info[key]

    def __enter__(self) -> Driver:
        return self

    def __exit__(self, *exception: object) -> None:
        shutdown()


class ScriptConnection(Driver):
    """What `init()` returns to a submitted script, which keeps its worker's session."""

    def __init__(self, attachment: Attachment) -> None:
        self.attachment = attachment
        self.address_info = {"address": "auto", "node_id": attachment.session.node_id}


_lock = threading.RLock()
_driver: Driver | None = None


def init(
    address: str | None = None,
    *,
    num_cpus: float | None = None,
    num_gpus: float | None = None,
    resources: dict[str, float] | None = None,
    object_store_memory: float | None = None,
    namespace: str | None = None,
    runtime_env: dict[str, Any] | None = None,
    ignore_reinit_error: bool = False,
    log_to_driver: bool = True,
    **others: Any,
) -> Any:
    """Connects to a cluster, and returns a context manager with its `address_info`. First use does this by itself.

    Args:
        address: as printed by `upwell up`. "auto" insists on the one in UPWELL_ADDRESS, which is also the default.
            With neither, or with "local", a one-node cluster is started, which ends with this process.
        num_cpus, num_gpus, resources, object_store_memory: the size of that one node. By default, the machine's.
        namespace: where this program's actors have their names. By default, one of its own.
        runtime_env: `env_vars` for the workers, and a `working_dir` that every machine already has.
        ignore_reinit_error: do nothing, rather than raise, if already connected.
        log_to_driver: show what tasks and actors print.
    """
    global _driver
    address = address or others.pop("redis_address", None)
    _check_keywords(others)
    for name, amount in {
        "num_cpus": num_cpus,
        "num_gpus": num_gpus,
        "object_store_memory": object_store_memory,
    }.items():
        _options.check_amount(name, amount or 0)
    _options.check_resources("resources", resources or {})
    if address not in (None, "local") and (num_cpus, num_gpus, resources, object_store_memory) != (None,) * 4:
        raise ValueError(
            "When connecting to an existing cluster, num_cpus, num_gpus, resources and object_store_memory "
            "must not be provided."
        )
    program = _program(namespace, runtime_env or {})
    if process.is_script:
        return _connect_script(program, namespace, runtime_env or {})
    with _lock:
        if is_initialized():
            if ignore_reinit_error:
                return _driver
            raise RuntimeError("Maybe you called init twice by accident? Call shutdown(), or pass ignore_reinit_error.")
        address = _resolve(address)
        if address is not None:
            _driver = Driver(address, program, None, log_to_driver)
        else:
            node = EmbeddedNode(num_cpus, num_gpus, resources, object_store_memory)
            try:
                _driver = Driver(node.await_address(log_to_driver), program, node, log_to_driver)
            except BaseException:
                node.stop()
                raise
        process.attachment = _driver.attachment
        return _driver


def shutdown() -> None:
    """Disconnects, and ends the cluster if `init()` started it. On any other cluster, saved work goes on."""
    global _driver
    with _lock:
        driver, _driver = _driver, None
        if driver:
            process.attachment = None
            driver._close()


def is_initialized() -> bool:
    return process.attachment is not None


def _connect_script(asked: Program, namespace: str | None, runtime_env: dict[str, Any]) -> ScriptConnection:
    """Only the namespace and the runtime environment count. The cluster is the one that the script was sent to."""
    session, program = attached()
    if namespace or runtime_env:
        directory = asked.directory if runtime_env.get("working_dir") else program.directory
        # Workers tell programs apart by their tokens, and a replay must come to the same one.
        program = Program(f"{program.token}+", namespace or program.namespace, directory, asked.env_vars)
    process.attachment = Attachment(session, program)
    return ScriptConnection(process.attachment)


def _check_keywords(others: dict[str, Any]) -> None:
    unknown = [name for name, value in others.items() if value is not None and not name.startswith("_")]
    if unknown := sorted(set(unknown) - _IGNORED_KEYWORDS):
        raise RuntimeError(f"Unknown or unsupported keyword argument(s) to init(): {', '.join(unknown)}")


def _resolve(address: str | None) -> str | None:
    """None stands for an embedded cluster."""
    if address in (None, "auto"):
        configured = os.environ.get("UPWELL_ADDRESS") or None
        if address == "auto" and configured is None:
            raise ConnectionError('init(address="auto") needs UPWELL_ADDRESS: set it to what `upwell up` printed.')
        address = configured
    return None if address == "local" else address


def _program(namespace: str | None, runtime_env: dict[str, Any]) -> Program:
    _options.ACTOR.merge({}, {"namespace": namespace})
    if lacking := [key for key, value in runtime_env.items() if value and key not in ("env_vars", "working_dir")]:
        raise NotImplementedError(f"Upwell does not support {', '.join(lacking)} in runtime_env.")
    env_vars = dict(runtime_env.get("env_vars") or {})
    if not all(isinstance(text, str) for pair in env_vars.items() for text in pair):
        raise TypeError("runtime_env['env_vars'] must map strings to strings.")
    directory = os.path.abspath(runtime_env.get("working_dir") or os.curdir)
    if not os.path.isdir(directory):
        raise ValueError(f"runtime_env['working_dir'] must be a local directory, and {directory} is not.")
    token = os.urandom(16).hex()
    return Program(token, namespace or token, directory, env_vars)


def _forget_parent() -> None:
    global _driver, _lock
    _driver, _lock = None, threading.RLock()


atexit.register(shutdown)
os.register_at_fork(after_in_child=_forget_parent)
