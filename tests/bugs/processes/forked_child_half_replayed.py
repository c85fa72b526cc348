# Bug R5: fixed.
"""A task's forked child draws a sample, saves it in a file, and sends back its sum. The re-run is shown the first
child's file and the second child's sum, with no warning. The two should agree, on either attempt's sample."""

from tools.tallies import *

import multiprocessing
import random


def draw(path, pipe):
    sample = [random.randrange(1000) for _ in range(100)]
    with open(path, "w") as file:
        json.dump(sample, file)
    pipe.send(sum(sample))


@ray.remote
def add_up(sample):
    return sum(sample)


@ray.remote
def survey(path):
    ours, theirs = multiprocessing.Pipe()
    child = multiprocessing.get_context("fork").Process(target=draw, args=(path, theirs))
    child.start()
    total = ours.recv()
    child.join()
    with open(path) as file:
        recount = ray.get(add_up.remote(json.load(file)))
    time.sleep(4)
    return recount, total


def main():
    start()
    ref = survey.remote(os.path.join(DIR, "sample.json"))
    node = node_of("tasks", "survey")
    time.sleep(2)
    kill(node)
    result = answer(ref)
    return differs(*result) if isinstance(result, tuple) else differs(result, "a result")


run(main)
