# Bug R354: fixed.
"""An actor waits in `signal.pause()`, with an empty handler. Its replay waited there for ever. It should come back."""

from tools.tallies import *


@ray.remote(num_cpus=0)
class Pauser:
    n = 0

    def __init__(self):
        signal.signal(signal.SIGUSR1, lambda *_: None)

    def pid(self):
        return os.getpid()

    def wait(self):
        signal.pause()
        self.n += 1
        return self.n

    def count(self):
        return self.n


def main():
    start()
    p = Pauser.remote()
    pid = get(p.pid.remote())
    r = p.wait.remote()
    time.sleep(0.3)
    os.kill(pid, signal.SIGUSR1)
    get(r)
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    return differs(answer(p.count.remote(), 12), 1)


run(main)
