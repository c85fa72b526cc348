"""What the workers of `test_step_costs.py` run. With pytest's objects in its module, each would count as inheriting."""

import functools
import os
import queue
import statistics
import sys
import threading

import upwell

STEPS = 200
ENGINE = os.path.dirname(upwell.__file__)


def empty():
    pass


def pid():
    return os.getpid()


def begin_counting():
    """Python's calls of the engine's own functions, native ones included."""

    def count(frame, event, callee):
        if event == "c_call" and callee.__qualname__ == "Session.next_order":
            count.steps.append(0)
        is_native = event == "c_call" and hasattr(upwell._native, callee.__qualname__.partition(".")[0])
        count.steps[-1] += is_native or (event == "call" and frame.f_code.co_filename.startswith(ENGINE))

    count.steps = [0]
    sys.setprofile(count)


def end_counting():
    count = sys.getprofile()
    sys.setprofile(None)
    return count.steps


def count_calls(act):
    """The typical number, as above, for each time that it is done."""
    begin_counting()
    for _ in range(STEPS):
        sys.getprofile().steps.append(0)
        act()
    return statistics.median(end_counting()[1:])


@functools.cache
def trace_at(path):
    return functools.partial(os.write, os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT), b"line\n")


@functools.cache
def echoing_thread():
    """It outlives its task, and so has no input log."""
    asked, answers = queue.SimpleQueue(), queue.SimpleQueue()
    threading.Thread(target=lambda: [answers.put(it()) for it in iter(asked.get, None)], daemon=True).start()
    return lambda act: (asked.put(act), answers.get())[1]
