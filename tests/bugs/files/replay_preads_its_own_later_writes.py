# Bug F2100: fixed.
"""A task and an actor each count in a shared file, by `os.pread` and `os.pwrite`. Their replays read the file as
it was by then. Right: each ticket is drawn once."""

from tools.shared_folder import *


def draw(descriptor):
    ticket = os.pread(descriptor, 1, 0)[0]
    os.pwrite(descriptor, bytes([ticket + 1]), 0)
    return ticket


@ray.remote(num_cpus=0)
class Office:
    def __init__(self, path):
        self.descriptor = os.open(path, os.O_RDWR)

    def draw(self):
        return draw(self.descriptor)


@ray.remote
def draw_eight(path, ledger):
    descriptor = os.open(path, os.O_RDWR)
    drawn = [draw(descriptor) for _ in range(5)]
    ray.get(ledger.add.remote("half way"))
    time.sleep(3)
    return drawn + [draw(descriptor) for _ in range(3)]


def main():
    here, doomed, _ = cluster()
    for name in "ab":
        Path(SHARED, name).write_bytes(b"\0")
    ledger, office = on(here, Ledger).remote(), on(doomed, Office).remote(f"{SHARED}/a")
    get([office.draw.remote() for _ in range(5)])
    done = on(doomed, draw_eight).remote(f"{SHARED}/b", ledger)
    until(lambda: get(ledger.read.remote()))
    kill(doomed)
    return differs((answer(done), answer(office.draw.remote())), (list(range(8)), 5))


run(main)
