"""Takes one of the shims away by which turns hold a wait, a clock or a request. That may cost time, and no answer."""

import importlib
import os

from upwell._core.process import process

VARIABLE = "WITHOUT_SHIM"
_INSTALLERS = {
    "locks": "_intercept_lock _keep_time",  # That clock runs in the waits for locks.
    "conditions": "_intercept_conditions",
    "simple_queues": "_intercept_simple_queues",
    "joins": "_intercept_threads",
    "futures_hashes": "_order_futures",
    "timeouts": "_keep_time",
    "sleep": "_sleep",
}
_REQUESTS = "submit", "put", "kill", "lookup", "get_one", "get", "wait"
NAMES = *_INSTALLERS, *_REQUESTS, "futures_of_refs"


def take_away_if_asked() -> None:
    """In a worker, before its turns begin."""
    if not (process.is_worker and (name := os.environ.get(VARIABLE))):
        return
    blocking = importlib.import_module("upwell._worker.concurrency.blocking")
    if name in _INSTALLERS:
        vars(blocking).update(dict.fromkeys(_INSTALLERS[name].split(), lambda *_: False))
    elif name in _REQUESTS:
        blocking.requests._IN_TURNS.pop(name, None)
    else:
        blocking.requests._relay = lambda _logical_thread, future_of, ref: future_of(ref)
