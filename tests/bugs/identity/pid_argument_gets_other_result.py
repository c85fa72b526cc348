# Bug R3: fixed.
"""A task uses its PID as the seed of a child's simulation, and returns both. Its re-run returns the new seed with
the old seed's score, with no warning. The score should be that of the seed returned."""

from tools.tallies import *


def score_of(seed):
    return int(np.random.default_rng(seed).integers(1_000_000))


@ray.remote
def simulate(seed):
    return score_of(seed)


@ray.remote
def experiment():
    seed = os.getpid()
    score = ray.get(simulate.remote(seed))
    time.sleep(4)
    return seed, score


def main():
    start()
    ref = experiment.remote()
    node = node_of("tasks", "experiment")
    time.sleep(2)
    kill(node)
    result = answer(ref)
    return differs(result[1], score_of(result[0])) if isinstance(result, tuple) else differs(result, "a result")


run(main)
