# Bug A2: fixed.
"""In a script with no cluster, a task leaves a marker and has a command or a fork send it SIGKILL. That was taken for a
kill from outside, so no retry was shown the marker. Right: it gets past its crash."""

from tools.crashes import *


def by_command():
    os.system("kill -9 $PPID")


def by_fork():
    if not (child := os.fork()):
        os.kill(os.getppid(), signal.SIGKILL)
        os._exit(0)
    os.waitpid(child, 0)


@ray.remote
def flaky(marker, have_killed):
    if not os.path.exists(marker) and not CONTROL:
        open(marker, "w").close()
        have_killed()
    return "past it"


def main():
    ray.init(num_cpus=1, log_to_driver=False)
    found = [outcome(flaky.remote(f"{DIR}/{it.__name__}", it)) for it in (by_command, by_fork)]
    return differs(found, ["past it"] * 2)


run(main)
