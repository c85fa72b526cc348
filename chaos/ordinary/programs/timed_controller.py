"""A PID controller integrates over the monotonic clock's intervals, and says on which host and PID it ran."""

import itertools
import os
import socket
import time

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote
class Servo:
    def __init__(self):
        self.last, self.integral = time.perf_counter(), 0.0

    def control(self, error):
        now = time.perf_counter()
        interval, self.last = now - self.last, now
        self.integral += error * interval
        return {"dt": interval, "integral": self.integral, "by": f"{socket.gethostname()}:{os.getpid()}"}


def main(trial):
    servo = Servo.remote()
    replies = trial.drive(lambda i: servo.control.remote(i % 5), node_of("Servo"), worker_of("Servo"))
    assert all(reply["dt"] >= 0 for reply in replies), "time went back"
    same(
        "integrals",
        [r["integral"] for r in replies],
        itertools.accumulate(i % 5 * r["dt"] for i, r in enumerate(replies)),
    )


if __name__ == "__main__":
    run(main)
