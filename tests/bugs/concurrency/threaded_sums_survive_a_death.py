# Bug M12: fixed.
"""An actor with three cores adds up products, whose last bits depend on how many threads share the work. Its node is
killed. However it is recovered, it should end where a twin does that met no fault."""

from tools.small_memory import *


@ray.remote(num_cpus=3)
class Learner:
    def __init__(self):
        self.weights = np.random.default_rng(0).normal(size=300_000)

    def step(self):
        square = self.weights[:90_000].reshape(300, 300)
        self.weights = np.sin(self.weights * (self.weights @ self.weights) + (square @ square).sum())
        return float(self.weights.sum())


def steps(learner, count):
    return [get(learner.step.remote()) for _ in range(count)]


def main():
    for name in "OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS":
        os.environ.pop(name, None)
    start(4, 9)
    expected = steps(Learner.remote(), 6)
    assert steps(Learner.options(num_cpus=1).remote(), 6) != expected, "one thread gives the same sums"
    victim = next(row["NodeID"] for row in ray.nodes() if row["NodeID"] != ray.get_runtime_context().get_node_id())
    near = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(victim, soft=True)
    kinds = [{}, {"checkpoint": "pickle_every_call"}, {"checkpoint": "pickle"}]
    learners = [Learner.options(scheduling_strategy=near, **kind).remote() for kind in kinds]
    before = [steps(learner, 3) for learner in learners]
    kill(victim)
    return differs([sums + steps(learner, 3) for sums, learner in zip(before, learners)], [expected] * 3)


run(main)
