# Bug L7: fixed.
"""An actor has kept its PID. Restored from an image, it has a command signal that bare number, and the process was
gone. Right: it reaches itself."""

import ctypes

from tools.answers import *


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.2"}})
class Watcher:
    def __init__(self):
        self.library = ctypes.CDLL(None)
        self.pid = self.library.getpid()

    def is_alive(self):
        return os.system(f"kill -0 {self.pid}") == 0


def main():
    start()
    watcher = Watcher.remote()
    assert until(lambda: get(watcher.is_alive.remote()) and '"snapshot"' in cli("list", "actors", "--json"))
    old = get(watcher.__ray_call__.remote(lambda it: it.pid))
    kill(node_of("actors", "Watcher"))
    until(lambda: not psutil.pid_exists(old))
    return differs(answer(watcher.is_alive.remote()), True)


run(main)
