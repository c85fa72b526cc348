# Bug F1535: fixed.
"""A task has added one to a count in an HDF5 file, and its machine dies before it has closed that. Others wait for it
to be back, and then their node dies. They took the end of their wait for the end of the first, and let the file be
changed, so the first added one again. Right: each task returns another number, from 1."""

import h5py

from tools.moves import *

WAITERS = 8


@ray.remote
def count(path, pauses):
    while True:
        with contextlib.suppress(BlockingIOError), h5py.File(path, "a") as file:
            file["n"][0] = number = int(file["n"][0]) + 1
            file.flush()
            if pauses:
                Path(f"{path}.written").touch()
                until(lambda: os.path.exists(f"{path}.close"))
            return number
        time.sleep(0.01)


def main():
    machines(5)
    with h5py.File(path := f"{SHARED}/count.h5", "w") as file:
        file["n"] = [0]
    first = count.options(**on(2)).remote(path, True)
    until(lambda: os.path.exists(f"{path}.written"))
    kill_machine(3), ready(4), time.sleep(2), kill_machine(2)
    others = [count.options(**on(4)).remote(path, False) for _ in range(WAITERS)]
    time.sleep(6)
    if not CONTROL:
        node, *rest = family(4)
        for fork_server in (it for it in rest if it.children()):  # Its workers then live a moment longer.
            fork_server.suspend()
        node.kill(), time.sleep(1), harness._kill_all(rest)
        ray.wait(others, timeout=6)
        boot(2)
    Path(f"{path}.close").touch()
    return differs(sorted(get([first, *others], 100)), list(range(1, WAITERS + 2)))


run(main)
