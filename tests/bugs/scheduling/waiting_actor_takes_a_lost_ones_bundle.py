# Bug M1217: fixed.
"""B2, B5, D27, D40. A learner holds a placement group's only bundle. Evaluators wait for it, until the script ends the
learner. The bundle's machine dies, and the bundle is reserved anew on a free one. A drain, a freeze of 4 s or a quick
restart does the same. Seen: an evaluator is given the bundle, and the learner never answers again. Right: the learner
goes on, and then they. The control kills nothing."""

from tools.moves import *
from upwell.util.placement_group import placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@ray.remote(num_cpus=0, resources={"lab": 1000})
class Model:
    def step(self):
        return int(ray.get_runtime_context().get_node_id())


def main():
    machines(5)
    in_bundle = Model.options(scheduling_strategy=PlacementGroupSchedulingStrategy(placement_group([{"lab": 1000}]), 0))
    learner = in_bundle.remote()
    machine = get(learner.step.remote())
    make = lambda n: (
        ray.remote(lambda: in_bundle.remote()).options(scheduling_strategy=on(n)["scheduling_strategy"]).remote()
    )
    evaluators = get([make(n) for n in nodes])  # One that the script makes wins the race about half the time.
    evaluated = [evaluator.step.remote() for evaluator in evaluators]
    time.sleep(1)
    kill_machine(machine)
    step, is_early = outcome(learner.step.remote()), bool(ray.wait(evaluated, timeout=0)[0])
    ray.kill(learner)
    assert ray.wait(evaluated, timeout=40)[0]
    print(f"an evaluator ran early: {is_early}. The learner: {step}")
    return is_early or not isinstance(step, int)


run(main)
