# Bug F7403: fixed.
"""CRASH, in a loop, from one killed worker. A call opens a file of 3 MB, reads its header, keeps it open, and tells
another actor. A new version is put in its place by `os.replace`. The worker is killed before the call ends. Each
replay then dies in the engine as the call ends (`keep_input`), though nothing reads the file again. After five
deaths the call raises `CallCrashedError`. Right: it returns, and the other has one entry. The control kills nothing.
"""

from pathlib import Path

from harness import *

WORK = new_scratch()
PATH = Path(WORK, "weights")


@ray.remote
class Ledger:
    def __init__(self):
        self.entries = []

    def add(self, entry):
        self.entries.append(entry)
        return self.entries


@ray.remote
class Loader:
    def load(self, ledger):
        self.file = open(PATH, "rb")
        version = self.file.read(2).decode()
        ray.get(ledger.add.remote(version))
        with ray.unrecorded(saves=False):
            Path(WORK, "pid").write_text(str(os.getpid()))
            while not Path(WORK, "go").exists():
                time.sleep(0.02)
        return version


def main():
    start()
    PATH.write_bytes(b"v1" * 1_500_000)
    ledger, loader = Ledger.remote(), Loader.remote()
    loaded = loader.load.remote(ledger)
    pid = int(until(lambda: Path(WORK, "pid").exists() and Path(WORK, "pid").read_text()))
    PATH.with_suffix(".new").write_bytes(b"v2" * 1_500_000)
    os.replace(PATH.with_suffix(".new"), PATH)
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    Path(WORK, "go").touch()
    try:
        version = get(loaded)
    except ray.exceptions.RayError as error:
        version = type(error).__name__
    return differs((version, get(ledger.add.remote("end"))), ("v1", ["v1", "end"]))


run(main)
