# Bug K76: fixed.
"""A task has a savepoint while a shard is open that is too large for a spare. It removes that, and dies. It waited for
ever. It should come back, and so should one that has renamed its shard and reads on."""

from harness import *
from tools.checkpoints import *


@ray.remote
def book(count):
    return count


@ray.remote
def consume(path, *, is_kept):
    with open(path, "rb") as shard:
        total = get(book.remote(sum(len(shard.read(4 << 20)) for _ in range(32))))
        shard.seek(800 << 20)
        found = shard.read(3)
        os.rename(path, f"{path}.done") if is_kept else os.remove(path)
        with ray.unrecorded():
            if not CONTROL and not os.path.exists(f"{path}.died"):
                open(f"{path}.died", "w").close()
                os.kill(int(os.readlink("/proc/self")), signal.SIGKILL)
        if is_kept:
            shard.seek(801 << 20)
            found += shard.read()
    return total >> 20, found


def main():
    start()
    for name in "removed", "kept":
        with open(f"{DIR}/{name}", "wb") as file:
            os.pwrite(file.fileno(), b"one", 800 << 20)
            os.pwrite(file.fileno(), b"two", 801 << 20)
    refs = [consume.remote(f"{DIR}/{name}", is_kept=name == "kept") for name in ("removed", "kept")]
    return differs([answer(it) for it in refs], [(128, b"one"), (128, b"onetwo")])


run(main)
