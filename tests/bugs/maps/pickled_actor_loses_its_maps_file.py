# Bug K75: open, now and then.
# Symptom: "got [1.0, "
"""A command removes the file of a pickled actor's large map, and its worker is killed before that has ended. The actor
dies. It should come back with what the map held."""

from harness import *
from tools.checkpoints import *


@ray.remote(checkpoint="pickle")
class Buffer:
    def __init__(self, path):
        self.path, self.slots = path, np.memmap(path, float, "w+", shape=5 << 20)

    def work(self):
        self.slots[0] += 1
        return float(self.slots[0])

    def remove(self):
        subprocess.run(f"rm -f {self.path}; until [ -e {self.path}.over ]; do sleep 0.05; done", shell=True, check=True)


def main():
    start()
    buffer = Buffer.remote(path := Path(DIR, "slots"))
    first = get(buffer.work.remote())
    workers = [it for it in psutil.Process(1).children(recursive=True) if has_mapped(it, path)]
    calls = [buffer.remove.remote(), buffer.work.remote()]
    assert until(lambda: not path.exists(), 60)
    if not CONTROL:
        min(workers, key=lambda it: it.pid).kill()
    Path(f"{path}.over").touch()
    return differs([first, answer(calls, 15)], [1, [None, 2]])


def has_mapped(process, path):
    try:
        return str(path) in Path(f"/proc/{process.pid}/maps").read_text()
    except OSError:
        return False


run(main)
