# Bug L7: open.
# Symptom: "got ('Operation not permitted', True), expected"
"""A recovered actor has a command signal the PID that it had, which a stranger has by now. The signal is refused, and
the stranger lives. Right: it reaches the actor."""

from tools.answers import *


@ray.remote
class Watcher:
    def __init__(self):
        self.pid = os.getpid()
        signal.signal(signal.SIGUSR1, lambda *_: None)

    def nudge(self):
        said = subprocess.run(f"kill -USR1 {self.pid}", shell=True, stderr=-1, text=True)
        return said.stderr.strip().rpartition(": ")[2]


def take_pid(pid):
    """In this program's own namespace."""
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid - 1))
    if (stranger := subprocess.Popen(["sleep", "100"])).pid == pid:
        return stranger
    return stranger.kill()


def main():
    start()
    watcher = Watcher.remote()
    old = get(watcher.__ray_call__.remote(lambda it: it.pid))
    kill(node_of("actors", "Watcher"))
    stranger = until(lambda: not psutil.pid_exists(old) and take_pid(old))
    return differs((answer(watcher.nudge.remote()), stranger.poll() is None), ("", True))


run(main)
