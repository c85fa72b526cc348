# Bug C4: fixed.
"""A driver is interrupted in a loop of `batch()` blocks, catches that, makes 200 plain calls and is killed. A batch
has stayed open, so those calls returned before they were saved, and some are lost. All 200 should take effect."""

from tools.outcomes import *

DRIVER = """
    import os, signal, sys, time
    import upwell as ray

    ray.init(address=sys.argv[1], namespace="shop")
    counter = ray.get_actor("counter")
    signal.signal(signal.SIGALRM, signal.default_int_handler)  # Ctrl-C, at a time that can be set
    for _ in range(int(sys.argv[2])):
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.001)
            while True:
                counter.add.remote_many([])  # polls for work, and there is none
        except KeyboardInterrupt:
            pass
    for _ in range(200):
        counter.add.remote(1)
    os.kill(os.getpid(), signal.SIGKILL)
"""


@ray.remote
class Counter:
    count = 0

    def add(self, amount):
        self.count += amount
        return self.count


def main():
    address = up(3, 2)
    ray.init(address=address, namespace="shop")
    counter = Counter.options(name="counter").remote()
    for _ in range(3):
        ended = script(DRIVER, address, 0 if CONTROL else 200)
        assert ended.returncode == -signal.SIGKILL, ended.stderr
    time.sleep(3)
    return differs(get(counter.add.remote(0)), 600)


run(main)
