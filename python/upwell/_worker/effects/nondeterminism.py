"""*Nondeterminism* is what no replay would repeat: a system call that interception has noted, unrecorded entropy, or an
address.

The process is saved before anybody is shown what may rest on it.
"""

from __future__ import annotations

import contextlib
import ctypes
import faulthandler
import gc
import os
import sys
from importlib.machinery import ExtensionFileLoader
from typing import TYPE_CHECKING, Any

from upwell._core.high_descriptors import out_of_the_way
from upwell._core.process import attached, process
from upwell._core.recording import Exemption, recall, record, site_of
from upwell._core.serialization import dumps
from upwell._native import Nondeterminism, TaskContext
from upwell._worker.effects.files import questions
from upwell._worker.patching import sites

if TYPE_CHECKING:
    from upwell._native import Failure, Outgoing, Run

_REPLY = site_of("reply with addresses")
_IN_TLS = {
    "ssl:SSLContext": "__new__",
    "ssl:SSLSocket": "do_handshake",
    "ssl:SSLObject": "do_handshake",
}
"""What is said over a connection does not depend on its keys."""
_TRACE_SIGNAL = 16
"""`SIGSTKFLT`, which nothing else sends, and which does not queue."""

_trace: int | None = None


def install() -> None:
    with contextlib.suppress(OSError):  # Its node has found the same, and `upwell status` says so.
        Nondeterminism.prepare_interception([os.path.join(prefix, "lib") for prefix in (sys.prefix, sys.base_prefix)])
    Nondeterminism.watch()
    _salt_expat()
    Nondeterminism.watch_id(_is_users)
    gc.callbacks.append(Nondeterminism.note_collection)
    questions.replace_all(_IN_TLS, _ignoring)
    for name in "create_module", "exec_module":  # Most that draw as they load do so for an allocator, or for hashes.
        setattr(ExtensionFileLoader, name, _ignoring(getattr(ExtensionFileLoader, name), name))
    ExtensionFileLoader.create_module = _loading(ExtensionFileLoader.create_module)  # type: ignore[method-assign]
    vars(ctypes)["_dlopen"] = _loading(vars(ctypes)["_dlopen"])
    questions.replace_all({"importlib.machinery:SourceFileLoader": "set_data"}, _ignoring)  # It makes `__pycache__`.
    Nondeterminism.note_new_library()  # Each worker is then spared the search of these.


def begin() -> None:
    """For a new worker."""
    global _trace
    if folder := os.environ.get("UPWELL_TRACE_NOISE"):
        with out_of_the_way():
            _trace = os.open(os.path.join(folder, str(os.getpid())), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        faulthandler.register(_TRACE_SIGNAL, _trace, all_threads=False)
        Nondeterminism.trace(_trace, _TRACE_SIGNAL)
    Nondeterminism.start_interception()
    Nondeterminism.note_new_library()  # Or else those of its template might have run by its first output.
    os.register_at_fork(before=Nondeterminism.before_fork)  # So late that it runs ahead of those that take locks.
    Nondeterminism.set_exemption(Exemption.ALL)  # But for while it runs the user's code.


def trace(line: str) -> None:
    if _trace is not None:
        os.write(_trace, f"{line}\n".encode())


def shim_for(run: Run, results: list[Outgoing | Failure]) -> Outgoing | None:
    """What a replay's results are compared by, if not by themselves.

    Not every actor can be saved with every reply. One whose replay shows other addresses, and no more, goes on,
    unless it has an output snapshot in reserve.
    """
    actor = process.actor
    if actor is None or run.deterministic or not (digests := Nondeterminism.look_at_results(results)):
        return None
    if actor.settings.must_be_exact:
        return None
    whole, without_addresses = digests
    if not run.finished:
        record(_REPLY, whole)
    elif recall(_REPLY) not in (None, (whole,)):
        TaskContext(attached().session).report_doubt()
        actor.warn(
            "addresses",
            "has been recovered, and its objects have other addresses than its replies showed, by `id` or a `repr`.",
        )
    return dumps(without_addresses)


def _salt_expat() -> None:
    """Python's hashes are fixed, and so it gives Expat no salt, which would then draw one for each parser."""
    (ctypes.c_uint64 * 3).in_dll(ctypes.pythonapi, "_Py_HashSecret")[2] = int.from_bytes(os.urandom(8), "little") | 1


def _is_users(filename: str) -> bool:
    return sites.author_of(filename) is sites.Author.USER


def _loading(real: Any) -> Any:
    def load(*args: Any) -> Any:
        library = real(*args)
        Nondeterminism.note_new_library()
        return library

    return load


def _ignoring(real: Any, _name: str) -> Any:
    def call(*args: Any, **keywords: Any) -> Any:
        was_ignored = Nondeterminism.set_ignored(True)
        try:
            return real(*args, **keywords)
        finally:
            Nondeterminism.set_ignored(was_ignored)

    return call
