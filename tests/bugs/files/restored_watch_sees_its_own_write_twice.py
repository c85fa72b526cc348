# Bug R803: fixed.
"""An actor writes files in the folder that it watches, and dies before its reply. It was told of the lost attempt's
write, and then of the next attempt's. It should be told once."""

import ctypes

from tools.tallies import *

IN_CLOSE_WRITE, EVENT_BYTES = 8, 32


@ray.remote
class Watcher:
    def __init__(self, folder):
        self.folder, libc = folder, ctypes.CDLL(None)
        libc.inotify_add_watch(events := libc.inotify_init1(0), bytes(folder), IN_CLOSE_WRITE)
        self.events = events

    def write(self):
        (self.folder / "report").write_text("ready")
        (self.folder / "index").write_text("ready")
        with ray.unrecorded():
            wait_until(Path(DIR, "killed").exists)
        return len(os.read(self.events, 4096)) // EVENT_BYTES


def main():
    start()
    (inbox := Path(DIR, "inbox")).mkdir()
    watcher = Watcher.remote(inbox)
    pid = get(watcher.__ray_call__.remote(lambda _: os.getpid()))
    told = watcher.write.remote()
    wait_until(lambda: (inbox / "index").exists() and (inbox / "index").read_text())
    os.kill(pid, signal.SIGKILL)
    Path(DIR, "killed").touch()
    return differs(answer(told), 2)


run(main)
