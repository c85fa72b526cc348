# Bug F5900: fixed.
"""An actor looks for, writes, appends to, renames and lists files with names in Latin-1, and then loses its worker.
Its first look raised a panic. Right: each file has each line once, and a name that cannot be encoded does not exist."""

from harness import *
from tools.pauses import *

CALLS = 12


@ray.remote
class Archivist:
    def __init__(self, root):
        self.root, self.seen = root / os.fsdecode(b"caf\xe9"), []
        self.root.mkdir()
        self.descriptor = os.open(self.root / os.fsdecode(b"log\xff"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def pid(self):
        return os.getpid()

    def file(self, number, pause_s=0):
        draft = self.root / os.fsdecode(b"\xe9bauche")
        self.seen.append((draft.exists(), (self.root / "\udfff").exists()))
        draft.write_text(str(number))
        draft.rename(self.root / os.fsdecode(b"n\xba%d" % number))
        os.write(self.descriptor, b"%d\n" % number)
        time.sleep(pause_s)
        return len(os.listdir(self.root)), self.seen


def main():
    start()
    archivist = Archivist.remote(root := folder("archive"))
    pid, log = ray.get(archivist.pid.remote()), root / os.fsdecode(b"caf\xe9/log\xff")
    ray.get([archivist.file.remote(number) for number in range(CALLS - 1)])
    call = archivist.file.remote(CALLS - 1, 2)
    until(lambda: len(log.read_text().split()) == CALLS)
    os.kill(pid, signal.SIGKILL)
    return differs("the last call", ray.get(call), (CALLS + 1, [(False, False)] * CALLS)) or differs(
        "lines", [int(it) for it in log.read_text().split()], list(range(CALLS))
    )


run(main)
