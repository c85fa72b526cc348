"""The flag `--start-at`. With `-`, a driver prints a line once it is ready, and then reads the time from its input."""

from collections.abc import Callable


def start_time(text: str) -> Callable[[], float]:
    if text == "-":
        return lambda: float(input("ready\n"))
    at_s = float(text)
    return lambda: at_s
