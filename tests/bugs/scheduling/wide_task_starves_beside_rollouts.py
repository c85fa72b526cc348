# Bug M10: fixed.
"""A loop keeps 48 rollouts of about 0.1 s in flight on four cores, and submits one evaluation that asks for two. No
fault. Each core that comes free goes to a later rollout, so the evaluation does not start until the loop ends. It
should run while the loop goes on."""

from tools.small_memory import *


@ray.remote
def rollout(number):
    time.sleep(0.06 + 0.02 * (number % 5))


@ray.remote(num_cpus=1 if CONTROL else 2)
def evaluate():
    return "evaluated"


def main():
    ray.init(num_cpus=4)
    get([rollout.remote(number) for number in range(8)])
    running = [rollout.remote(number) for number in range(48)]
    evaluation, end, later = evaluate.remote(), time.time() + 20, 0
    while time.time() < end and not ray.wait([evaluation], timeout=0)[0]:
        later += 1
        running = [*ray.wait(running)[1], rollout.remote(later)]
    print(f"{later} later rollouts were submitted meanwhile")
    return differs(answer(evaluation, 0), "evaluated")


run(main)
