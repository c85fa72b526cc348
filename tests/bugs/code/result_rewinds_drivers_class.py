# Bug C1104: fixed.
"""B5. With no fault, a task returns an instance of a class of the script. Reading it puts back the class as the task
had it, in the driver: an attribute that the driver has since set is silently undone. Right: reading a value changes
no class of the reader."""

from tools.in_work import *


class Settings:
    epsilon = 1.0


@ray.remote
def rollout():
    return None if CONTROL else Settings()


def main():
    start(1)
    ref = rollout.remote()
    Settings.epsilon = 0.1
    get(ref)
    return differs(Settings.epsilon, 0.1)


run(main)
