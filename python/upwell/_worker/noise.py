"""*Noise* is what no replay would repeat: entropy that is not recorded, native code's update of a file, or an address.

The process is saved before anybody is shown what may rest on it.
"""

from __future__ import annotations

import contextlib
import faulthandler
import gc
import os
import signal
import sys
from importlib.machinery import ExtensionFileLoader
from typing import TYPE_CHECKING, Any

from upwell._descriptors import out_of_the_way
from upwell._native import Noise
from upwell._process import process
from upwell._recording import recall, record, site_of
from upwell._serialization import dumps
from upwell._worker.inputs import questions

if TYPE_CHECKING:
    from upwell._native import Failure, Outgoing, Run

_REPLY = site_of("reply with addresses")
_IN_TLS = {
    "ssl:SSLContext": "__new__",
    "ssl:SSLSocket": "do_handshake",
    "ssl:SSLObject": "do_handshake",
}
"""What is said over a connection does not depend on its keys."""
_TRACE_SIGNAL = signal.SIGRTMIN + 11
_NET = os.environ.get("UPWELL_NET", "0")
"""With "1", what the net notes is noise. With "watch" it is only counted. See `crates/python/src/noise/net.rs`."""


def install() -> None:
    if _NET != "0":
        with contextlib.suppress(OSError):
            Noise.prepare_net([os.path.join(prefix, "lib") for prefix in (sys.prefix, sys.base_prefix)])
    Noise.watch()
    gc.callbacks.append(Noise.note_collection)
    questions.replace_all(_IN_TLS, _ignoring)
    for name in "create_module", "exec_module":  # Most that draw as they load do so for an allocator, or for hashes.
        setattr(ExtensionFileLoader, name, _ignoring(getattr(ExtensionFileLoader, name), name))
    questions.replace_all({"importlib.machinery:SourceFileLoader": "set_data"}, _ignoring)  # It makes `__pycache__`.


def begin() -> None:
    """For a new worker."""
    if folder := os.environ.get("UPWELL_TRACE_NOISE"):
        with out_of_the_way():
            trace = os.open(os.path.join(folder, str(os.getpid())), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        faulthandler.register(_TRACE_SIGNAL, trace, all_threads=False)
        Noise.trace(trace, _TRACE_SIGNAL)
    Noise.start_net(_NET == "1")


def stand_in_for(run: Run, results: list[Outgoing | Failure]) -> Outgoing | None:
    """What a replay's results are compared by, if not by themselves.

    Not every actor can be saved with every reply. One whose replay shows other addresses, and no more, goes on.
    """
    actor = process.actor
    if actor is None or run.deterministic or not (digests := Noise.look_at_results(results)):
        return None
    if actor.settings.must_be_exact:
        return None
    whole, without_addresses = digests
    if not run.finished:
        record(_REPLY, whole)
    elif recall(_REPLY) not in (None, (whole,)):
        actor.warn(
            "addresses",
            "has been recovered, and its objects have other addresses than its replies showed, by `id` or a `repr`.",
        )
    return dumps(without_addresses)


def _ignoring(real: Any, _name: str) -> Any:
    def call(*args: Any, **keywords: Any) -> Any:
        was_ignored = Noise.set_ignored(True)
        try:
            return real(*args, **keywords)
        finally:
            Noise.set_ignored(was_ignored)

    return call
