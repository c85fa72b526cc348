# Bug K140: fixed.
"""The script has an array on an actor's shared memory. `upwell drain` parted the two, and the array went stale in
silence. Right: the drain is refused. After SIGTERM the script's next result raises, since no array can."""

from tools.shared_folder import *
from multiprocessing.shared_memory import SharedMemory


@ray.remote
class Maker:
    def __init__(self):
        self.segment = SharedMemory("steps", create=True, size=8)

    def add(self):
        self.segment.buf[0] += 1
        return self.segment.buf[0]


def main():
    here = machines()[0]
    maker = on(here, Maker).remote()
    get(maker.add.remote())
    steps = np.ndarray(1, np.uint8, (segment := SharedMemory("steps")).buf)
    drain = subprocess.run([UPWELL, "drain", here, "--address", "127.0.0.1:7801"], stderr=-1, text=True, timeout=90)
    print(drain.stderr)
    found = [
        f"process {os.getpid()} has attached /dev/shm/steps" in drain.stderr,
        answer(maker.add.remote()),
        int(steps[0]),
    ]
    if (node := psutil.pid_exists(harness._pids[here]) and processes_of(here)[0]) and not CONTROL:
        node.terminate()
        until(lambda: not node.is_running() or node.status() == "zombie")
    found += [answer(maker.add.remote()), answer(maker.add.remote())]
    return differs(found, [True, 2, 2, 3 if CONTROL else "RaySystemError", 4]) or not segment.name


run(main)
