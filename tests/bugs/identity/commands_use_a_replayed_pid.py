# Bug L7: fixed.
"""An actor's constructor has kept its PID, and is replayed. Its commands signal that bare number, and look under
`/proc` by it. They found no such process. Right: they find the actor."""

from tools.answers import *


@ray.remote
class Watcher:
    def __init__(self):
        self.pid = os.getpid()

    def use_pid(self):
        script = 'kill -0 "$WATCHED" && kill -URG "$WATCHED" && cut -d " " -f 1 "/proc/$WATCHED/stat"'
        said = subprocess.run(script, shell=True, env=os.environ | {"WATCHED": str(self.pid)}, stdout=-1, text=True)
        return said.returncode, said.stdout.strip() == os.readlink("/proc/self")


def main():
    start()
    watcher = Watcher.remote()
    old = get(watcher.__ray_call__.remote(lambda it: it.pid))
    kill(node_of("actors", "Watcher"))
    until(lambda: not psutil.pid_exists(old))
    return differs(answer(watcher.use_pid.remote()), (0, True))


run(main)
