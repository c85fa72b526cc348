# Bug L7: fixed.
"""A recovered actor's command is given the PID that the actor had, and uses it in calls other than `kill`. They found
no such process, or else acted on a stranger that had the number. Right: they reach the actor, or are refused."""

from tools.answers import *

PROGRAM = """
import os, resource
pid, found = int(os.environ["WATCHED"]), []
for use in (
    lambda: os.setpriority(os.PRIO_PROCESS, pid, 19) or os.getpriority(os.PRIO_PROCESS, pid),
    lambda: os.sched_setaffinity(pid, [min(os.sched_getaffinity(pid))]) or len(os.sched_getaffinity(pid)),
    lambda: resource.prlimit(pid, resource.RLIMIT_MSGQUEUE, (7, 7)) and resource.prlimit(pid, resource.RLIMIT_MSGQUEUE),
    lambda: f"Pid:\\t{os.getppid()}\\n" in open(f"/proc/self/fdinfo/{os.pidfd_open(pid)}").read(),
    lambda: os.getpgid(pid) == os.getpgid(os.getppid()),
):
    try:
        found.append(use())
    except OSError as error:
        found.append(type(error).__name__)
print(found, os.path.islink(path := f"/proc/{pid}/exe") and bool(os.readlink(path)))
"""


@ray.remote
class Watcher:
    def __init__(self):
        self.pid = os.getpid()

    def use_pid(self):
        variables = os.environ | {"WATCHED": str(self.pid)}
        return subprocess.run([sys.executable, "-c", PROGRAM], env=variables, stdout=-1, text=True).stdout.strip()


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
    until(lambda: not psutil.pid_exists(old))
    alone = answer(watcher.use_pid.remote())
    until(lambda: take_pid(old))
    niceness = os.getpriority(os.PRIO_PROCESS, old)
    beside_stranger = answer(watcher.use_pid.remote()), os.getpriority(os.PRIO_PROCESS, old)
    refused = f"{['PermissionError'] * 5} True", niceness
    return differs((alone, beside_stranger), ("[19, 1, (7, 7), True, True] True", refused))


run(main)
