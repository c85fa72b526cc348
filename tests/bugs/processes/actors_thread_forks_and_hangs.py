# Bug R1520: fixed.
"""With no fault, threads of an actor fork, and each child starts and joins a thread. The call never ended. Right: it
gives the children's statuses."""

from tools.in_work import *

import threading


def launch():
    def fork():
        if not (pid := os.fork()):
            helper = threading.Thread(target=time.sleep, args=[0])
            helper.start()
            helper.join()
            os._exit(0)
        statuses.append(os.waitpid(pid, 0)[1])

    statuses, threads = [], [threading.Thread(target=fork) for _ in range(8)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return statuses


def main():
    start(1)
    return differs(in_actor(launch, seconds=20), [0] * 8)


run(main)
