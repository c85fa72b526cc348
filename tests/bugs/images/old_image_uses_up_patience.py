# Bug V1: fixed.
"""An actor with a thread comes back from an image that is some seconds old. Those seconds count as time in which the
thread has not taken its turn, so its replay is given up and the actor dies for good. Right: it comes back."""

import threading

from harness import *

ACTORS = 3


@ray.remote(num_cpus=0, checkpoint="snapshot")
class Ticker:
    def __init__(self):
        self.calls = 0
        threading.Thread(target=self.tick, daemon=True).start()

    def tick(self):
        while True:
            time.sleep(0.005)

    def call(self):
        self.calls += 1
        return self.calls

    def pid(self):
        return os.getpid()


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"
    start()
    tickers = [Ticker.remote() for _ in range(ACTORS)]
    pids, calls = get([it.pid.remote() for it in tickers]), 0
    end = time.monotonic() + 4
    while time.monotonic() < end:
        calls = get([it.call.remote() for it in tickers])[0]
        time.sleep(0.05)
    if not CONTROL:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(6)  # The images grow old.
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    return differs(get([it.call.remote() for it in tickers]), [calls + 1] * ACTORS)


run(main)
