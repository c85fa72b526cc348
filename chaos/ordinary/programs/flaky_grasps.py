"""A task retries a robot's random failures with jittered backoff, and reports each error's text and each duration."""

import itertools
import random
import time

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


class SlipError(Exception):
    pass


@ray.remote
class Gripper:
    def __init__(self):
        self.tries = 0

    def grasp(self, item):
        self.tries += 1
        if random.random() < 0.3:
            raise SlipError(f"item {item} slipped")
        return self.tries


@ray.remote
def pick(gripper, ledger):
    events = []
    for item in range(250):
        for retry in itertools.count():
            began = time.perf_counter()
            try:
                events.append((item, ray.get(gripper.grasp.remote(item)), time.perf_counter() - began))
                break
            except SlipError as error:
                events.append((item, str(error), time.perf_counter() - began))
            finally:
                ledger.add.remote(events[-1])
                time.sleep(random.uniform(0.02, 0.04) * 1.2**retry)
    return events, ray.get(ledger.read.remote())


def main(trial):
    gripper, ledger = Gripper.remote(), Ledger.remote()
    events, told = trial.finish(
        pick.remote(gripper, ledger), ledger.size, node_of("pick"), worker_of("Gripper"), gap=50
    )
    same("events", told, events)
    grasps = [(tries, place) for place, (_, tries, _) in enumerate(events, 1) if isinstance(tries, int)]
    same("tries", *zip(*grasps, strict=True))


if __name__ == "__main__":
    run(main)
