# Bug R10: fixed.
"""An actor's call draws a random number, waits for a task, and crashes on that one number. Each retry draws it again,
so the call fails. It should draw another in the end."""

import random

from tools.crashes import *


@ray.remote
def echo(value):
    return value


@ray.remote(max_restarts=-1, max_task_retries=3)
class Sampler:
    def sample(self, path):
        number = str(random.random())
        ray.get(echo.remote(0))
        with ray.unrecorded(), open(path, "a+") as drawn:
            print(number, file=drawn)
            drawn.seek(0)
            is_fatal = drawn.readline().strip() == number
        return os._exit(1) if is_fatal and not CONTROL else "sampled"

    def warm_up(self):
        return random.random()


def main():
    start()
    sampler = Sampler.remote()
    get(sampler.warm_up.remote())
    try:
        return differs(get(sampler.sample.remote(f"{DIR}/drawn")), "sampled")
    except ray.exceptions.RayActorError as error:
        return differs(error, "sampled")


run(main)
