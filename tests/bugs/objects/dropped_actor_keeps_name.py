# Bug C12: fixed.
"""A task makes a named actor for each phase, drops it, and waits for the name to be free. No fault. The actor lives
until the task ends, so making the next raises ActorAlreadyExistsError. The task should finish, as the same loop does
in a driver."""

from tools.outcomes import *


@ray.remote
class Coordinator:
    def run(self, phase):
        return phase


def phases():
    done = []
    for phase in range(3):
        coordinator = Coordinator.options(name="coordinator").remote()
        done.append(ray.get(coordinator.run.remote(phase)))
        del coordinator
        for _ in range(50):
            time.sleep(0.1)
            if not ray.util.list_named_actors():
                break
    return done


def main():
    start(3, 2)
    return differs(outcome(phases if CONTROL else lambda: ray.get(ray.remote(phases).remote()), 30), [0, 1, 2])


run(main)
