"""Answers that may be errors or hangs, and counts of them."""

from harness import *


def answer(refs, timeout=40):
    """What `get` gives, or else its error in one line."""
    try:
        return get(refs, timeout)
    except Exception as error:
        cause = getattr(error, "cause", None) or error
        return f"{type(cause).__name__}: {' '.join(str(cause).split())[:160]}"


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the case never came to its trigger")
        time.sleep(0.02)


def tally(items):
    return items if isinstance(items, str) else f"{len(items)} applied, {len(set(items))} distinct"
