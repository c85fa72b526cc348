"""Runs a function in a task or in an actor."""

from harness import *

os.environ["HOME"] = f"{DIR}/home"  # where keys go


def answer(ref, seconds=30):
    """The value, or else the name of the error."""
    try:
        return get(ref, seconds)
    except Exception as error:
        return type(error).__name__


def differs(got, expected):
    print(f"got {got}, expected {expected}")
    return got != expected


def in_task(function, *args, seconds=30):
    """The control runs it in plain Python."""
    return function(*args) if CONTROL else answer(ray.remote(function).remote(*args), seconds)


def in_actor(function, *args, seconds=30):
    @ray.remote
    class Host:
        def call(self, *args):
            return function(*args)

    host = Host.remote()
    return function(*args) if CONTROL else answer(host.call.remote(*args), seconds)
