# Bug R2: fixed.
"""A task draws a secret under `unrecorded()`, as the docs advise, and signs one greeting with it. After a node kill
all of its later calls are applied twice, though they are the same as before. Each should be applied once."""

from tools.tallies import *

import hashlib
import secrets


@ray.remote
class Metrics:
    def __init__(self):
        self.steps = []

    def greet(self, signature):
        pass

    def log(self, step):
        self.steps.append(step)

    def logged(self):
        return self.steps


@ray.remote
def train(metrics):
    with ray.unrecorded():
        key = secrets.token_bytes(32)
    metrics.greet.remote(hashlib.sha256(key).hexdigest())
    for step in range(60):
        time.sleep(0.04)
        ray.get(metrics.log.remote(step))
    return "done"


def main():
    start()
    metrics = Metrics.remote()
    ref = train.remote(metrics)
    node = node_of("tasks", "train")
    wait_until(lambda: len(get(metrics.logged.remote())) >= 30)
    kill(node)
    return differs((answer(ref), tally(answer(metrics.logged.remote()))), ("done", tally(range(60))))


run(main)
