# Bug R2004: fixed.
"""Twisted, billiard and tblib give `traceback` objects that only look like tracebacks. In a task that raises."""

from types import SimpleNamespace

from harness import *


def report():
    try:
        1 / 0
    except ZeroDivisionError as error:
        real = error.__traceback__
    frame = SimpleNamespace(f_code=real.tb_frame.f_code, f_globals={}, f_locals={})
    copy = SimpleNamespace(tb_frame=frame, tb_lineno=real.tb_lineno, tb_lasti=real.tb_lasti, tb_next=None)
    return [it.name for it in traceback.extract_tb(real if CONTROL else copy)]


def main():
    start()
    try:
        return differs(get(ray.remote(report).remote()), report())
    except TypeError as error:
        return differs(repr(error), report())


run(main)
