# Bug F7409: fixed.
"""WRONG, in silence. Two killed workers. An actor's call opens a file of 3 MB, and removes it, as one does with a
spool. Its worker is killed in that call. As the replay ends the call, it records its empty placeholder as the file's
contents. After a second kill the actor reads zeros. Right: the bytes, or the error that one kill brings. The control
kills nothing.
"""

from pathlib import Path

from harness import *

WORK = Path(new_scratch())


@ray.remote(num_cpus=0)
def report():
    pass


def pause(path):
    """After a call, so that the replay has a history."""
    ray.get(report.remote())
    with ray.unrecorded(saves=False):
        Path(f"{path}.at").write_text(str(os.getpid()))
        while not os.path.exists(f"{path}.go"):
            time.sleep(0.02)


def kill_at(path):
    pid = int(until(lambda: os.path.exists(f"{path}.at") and Path(f"{path}.at").read_text()))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    Path(f"{path}.go").touch()


@ray.remote
class Reader:
    def take(self, path):
        self.file = open(path, "rb")
        os.remove(path)
        pause(path)

    def read(self):
        try:
            return self.file.read(4)
        except FileNotFoundError:
            return "an error"


def main():
    start()
    (path := WORK / "spool").write_bytes(b"ab" * 1_500_000)
    reader = Reader.remote()
    taken = reader.take.remote(path)
    kill_at(path)
    get(taken)
    kill_at(path)
    print("it has read", got := get(reader.read.remote()))
    return got not in (b"abab", "an error")


run(main)
