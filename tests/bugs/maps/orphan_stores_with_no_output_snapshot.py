# Bug F4650: fixed.
"""A task draws by native code and enters the draw in a map. Its node dies while that store waits for an output
snapshot, and the worker lives a moment longer. It took the end of the wait for leave to store, so the map had the step
twice, with two draws. Right: one entry for each step, with the draw that the task returns."""

import ctypes
import mmap

from harness import *
from harness import _kill_all, _pids
from tools.pauses import folder
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote
def enter(path):
    with open(path, "r+b") as file:
        book = mmap.mmap(file.fileno(), 0)
    libc, draws = ctypes.CDLL(None), []
    for step in range(3):
        while step == 2 and not book[-1]:
            time.sleep(0.01)
        libc.getrandom(draw := ctypes.create_string_buffer(8), 8, 0)
        count = book[0] + 1
        book[8 * count : 8 * count + 8], book[0] = draw.raw, count
        draws.append(ray.get(ray.put(draw.raw)))
    return draws


def main():
    start()
    book = np.memmap(folder("maps") / "book", mode="w+", shape=4096)
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    done = enter.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)).remote(book.filename)
    assert until(lambda: book[0] == 2)
    time.sleep(1)
    root = psutil.Process(_pids[node])
    family = [] if CONTROL else [root, *root.children(recursive=True)]
    # The moment lasts while the fork server stands still.
    for process in family[:1] + [it for it in family[1:] if it.children()]:
        process.suspend()
    book[-1] = 1
    time.sleep(0.3)
    _kill_all(family[:1])
    until(lambda: book[0] > 2, 2)
    _kill_all(family)
    draws = [draw.hex() for draw in get(done, 100)]
    return differs([book[8 * n : 8 * n + 8].tobytes().hex() for n in range(1, book[0] + 1)], draws)


run(main)
