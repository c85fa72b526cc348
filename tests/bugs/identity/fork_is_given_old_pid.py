# Bug L7: fixed.
"""A restored actor forks, and the kernel gives the child the PID by which C knows its parent. It should still find
that it is a fork."""

import ctypes

from tools.answers import *


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.2"}})
class Forker:
    def pid(self):
        return ctypes.CDLL(None).getpid()

    def child_knows(self):
        Path("/proc/sys/kernel/ns_last_pid").write_text(str(self.pid() - 1))
        parent, child = self.pid(), ctypes.PyDLL(None).fork()
        if not child:
            ctypes.PyDLL(None)._exit(self.pid() == parent)
        return os.waitpid(child, 0)[1] == 0


def main():
    start()
    forker = Forker.remote()
    assert until(lambda: get(forker.pid.remote()) and '"snapshot"' in cli("list", "actors", "--json"))
    os.kill(old := get(forker.pid.remote()), signal.SIGKILL)
    until(lambda: not psutil.pid_exists(old))
    return differs(answer([forker.pid.remote(), forker.child_knows.remote()]), [old, True])


run(main)
