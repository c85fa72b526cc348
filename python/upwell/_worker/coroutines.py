"""Runs each task in a greenlet, so that a blocked one costs no thread. For tasks only, with UPWELL_GREENLETS set."""

from collections.abc import Callable
from typing import Any

import greenlet  # type: ignore

from upwell import _native
from upwell._process import thread


def serve(session: Any, run: Callable[[Any], None]) -> None:
    hub, suspended, idle = greenlet.getcurrent(), {}, []

    def suspend(token: int) -> None:
        own = dict(vars(thread))
        vars(thread).clear()
        suspended[token] = greenlet.getcurrent()
        hub.switch()
        vars(thread).update(own)

    def work(order: Any) -> None:
        while True:
            run(order)
            idle.append(greenlet.getcurrent())
            order = hub.switch()

    _native.suspend_with(suspend)  # type: ignore[attr-defined]
    while True:
        if (token := session.next_turn()) is not None:
            suspended.pop(token).switch()
        else:
            (idle.pop() if idle else greenlet.greenlet(work)).switch(session.next_order(None))
