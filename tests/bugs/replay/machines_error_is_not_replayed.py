# Bug R2351: fixed.
"""An actor asks for the priority of a process, which has ended by the time of its replay. The question then raises, and
the actor dies. It should be given the first answer."""

from tools.shared_folder import *


@ray.remote
class Monitor:
    def look(self, pid):
        self.priority = os.getpriority(os.PRIO_PROCESS, pid)
        return self.priority

    def read(self):
        return self.priority


def main():
    _, doomed, _ = cluster()
    monitor, watched = on(doomed, Monitor).remote(), subprocess.Popen(["sleep", "200"])
    told = get(monitor.look.remote(watched.pid))
    watched.kill(), watched.wait()
    kill(doomed)
    return differs(answer(monitor.read.remote()), told)


run(main)
