# Bug R1709: fixed.
"""A task sends itself SIGINT, by `pthread_kill` or by a descriptor of its process, as a watchdog may. That ended its
worker each time. It should raise `KeyboardInterrupt`, as `os.kill` does."""

from tools.in_work import *
import threading


@ray.remote(max_retries=0)
def interrupted(way):
    try:
        if way == "thread":
            signal.pthread_kill(threading.get_ident(), signal.SIGINT)
        else:
            signal.pidfd_send_signal(os.pidfd_open(os.getpid()), signal.SIGINT)
        time.sleep(20)
    except KeyboardInterrupt:
        return way


def main():
    start(1)
    ways = ["thread", "descriptor"]
    return differs([it.future().exception() or get(it) for it in map(interrupted.remote, ways)], ways)


run(main)
