"""A driver on a host that is about to be cut off. It keeps submitting, and afterwards accounts for every submission."""

import concurrent.futures
import multiprocessing
import time
from collections.abc import Callable

GAP_S = 0.1
PATIENCE_S = 120.0


class Tape:
    def __init__(self) -> None:
        self._numbers: list[int] = []

    def append(self, number: int) -> int:
        self._numbers.append(number)
        return len(self._numbers)

    def read(self) -> list[int]:
        return self._numbers


def square(number: int) -> int:
    return number * number


def testify(address: str, start_s: float, seconds: float) -> dict:
    import upwell

    upwell.init(address=address)
    tape, task = upwell.remote(num_cpus=0)(Tape).remote(), upwell.remote(square)
    time.sleep(max(0, start_s - time.time()))
    squares, places, longest_s = [], [], 0.0
    while (began_s := time.time()) < start_s + seconds:
        squares.append(task.remote(len(squares)))
        places.append(tape.append.remote(len(places)))
        longest_s = max(longest_s, time.time() - began_s)
        time.sleep(GAP_S)
    numbers = list(range(len(squares)))
    *answers, taped = upwell.get([*squares, *places, tape.read.remote()], timeout=PATIENCE_S)
    right = answers == [*map(square, numbers), *(number + 1 for number in numbers)] and taped == numbers
    return {"submitted": len(answers), "longest_delay_s": round(longest_s, 1), "right": right}


def start(address: str, start_s: float, seconds: float) -> Callable[[], dict]:
    """Testifies in a process of its own. What it returns waits for the testimony."""
    pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    future = pool.submit(testify, address, start_s, seconds)
    pool.shutdown(wait=False)
    return lambda: {"right": False, "error": repr(error)} if (error := future.exception()) else future.result()
