# Bug F7042: fixed.
"""WRONG answer, in silence. One ordinary fault: a killed worker. An actor reads a data set of 2 MB record by record,
from a file that it keeps open. A new version is put in its place by `os.replace`, which is safe for such a reader.
Its worker is killed. It then goes on at the same offset in the new file, so one pass mixes two versions. Right: the
rest of the old one, or at least an error that names the file. A task fails alike. F5 is of far larger files, and
says that the work then fails. The control kills nothing.
"""

from pathlib import Path

from harness import *

PATH = Path(DIR, "episodes")


@ray.remote
class Loader:
    def __init__(self):
        self.file = open(PATH)

    def batch(self):
        return os.getpid(), {self.file.readline().strip() for _ in range(4000)}


def main():
    start()
    PATH.write_text("old\n" * 500_000)
    loader = Loader.remote()
    pid, _ = get(loader.batch.remote())
    PATH.with_suffix(".new").write_text("new\n" * 500_000)
    os.replace(PATH.with_suffix(".new"), PATH)
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    _, records = get(loader.batch.remote())
    print(f"its next batch has {sorted(records)}, right is ['old']")
    return records != {"old"}


run(main)
