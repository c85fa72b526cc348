"""Ways to change the world that are not logged, and that write nothing which the kernel would count.

A task whose process has used one is never made dormant, since its replay would use it again.
"""

from __future__ import annotations

from typing import Any

from upwell._native import Recorder
from upwell._worker.inputs import outside, questions

_WAYS = {
    "ctypes:CDLL": "__getitem__",
    "socket:socket": "connect_ex accept sendmsg",
    "multiprocessing.shared_memory:SharedMemory": "close",
}
"""Until shared memory is closed, it is an open file."""


def install() -> None:
    questions.replace_all(_WAYS, _noting)


def _noting(real: Any, _name: str) -> Any:
    def call(*args: Any, **keywords: Any) -> Any:
        if outside.asker():
            Recorder.note_unrecorded()
        return real(*args, **keywords)

    return call
