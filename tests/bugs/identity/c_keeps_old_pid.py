# Bug L7: fixed.
"""An actor's library has asked C for its PID, and kept it. Restored from an image, it signalled a process that was
gone, and looked for that in /proc. It should reach itself."""

import ctypes

from tools.answers import *


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.2"}})
class Watcher:
    def __init__(self):
        self.library = ctypes.CDLL(None)
        self.pid = self.library.getpid()

    def is_alive(self):
        gauge = self.library.open(b"/proc/%d/statm" % self.pid, os.O_RDONLY)
        return self.library.close(gauge) == self.library.kill(self.pid, 0) == 0


def has_image():
    return any(origin in cli("list", "actors", "--json") for origin in ('"snapshot"', '"savepoint"'))


def main():
    start()
    watcher = Watcher.remote()
    assert until(lambda: get(watcher.is_alive.remote()) and has_image())
    old = get(watcher.__ray_call__.remote(lambda it: it.pid))
    kill(node_of("actors", "Watcher"))
    until(lambda: not psutil.pid_exists(old))
    return differs(answer(watcher.is_alive.remote()), True)


run(main)
