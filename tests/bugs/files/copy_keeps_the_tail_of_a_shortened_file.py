# Bug F7417: fixed.
"""An actor has a file open, which the script rewrites with less and later removes. After a recovery the actor read the
end of the first version. Right: it is at the end of its file."""

from harness import *

PATH = Path(DIR, "status")


@ray.remote
class Watcher:
    def __init__(self):
        self.file = open(PATH)

    def read(self):
        return self.file.read()

    def pid(self):
        return os.getpid()


def main():
    start()
    PATH.write_text("a long first version")
    watcher = Watcher.remote()
    pid = get(watcher.pid.remote())
    PATH.write_text("short")
    first = get(watcher.read.remote())
    PATH.unlink()
    CONTROL or os.kill(pid, signal.SIGKILL)
    return differs([first, get(watcher.read.remote())], ["short", ""])


run(main)
