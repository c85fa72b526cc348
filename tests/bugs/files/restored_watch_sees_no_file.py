# Bug R803: fixed.
"""An actor watches a folder by inotify, and its worker is killed. It goes on, but is told of no file any more.
It should see the next one."""

import queue

from tools.tallies import *
from watchdog import events, observers


@ray.remote
class Watcher:
    def __init__(self, folder):
        self.arrivals, handler, observer = queue.Queue(), events.FileSystemEventHandler(), observers.Observer()
        handler.on_created = self.arrivals.put
        observer.schedule(handler, str(folder))
        observer.start()

    def sees_a_file(self):
        try:
            return bool(self.arrivals.get(timeout=5))
        except queue.Empty:
            return False


def main():
    start()
    (inbox := Path(DIR, "inbox")).mkdir()
    watcher = Watcher.remote(inbox)
    pid = get(watcher.__ray_call__.remote(lambda _: os.getpid()))
    (inbox / "first").touch()
    wait_until(lambda: get(watcher.sees_a_file.remote()))
    os.kill(pid, signal.SIGKILL)
    answer(watcher.__ray_ready__.remote())
    (inbox / "second").touch()
    return differs(answer(watcher.sees_a_file.remote()), True)


run(main)
