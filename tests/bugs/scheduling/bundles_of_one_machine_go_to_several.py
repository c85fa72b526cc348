# Bug M1217: fixed.
"""Three learners hold the bundles of a group on one machine, and evaluators wait for each. The machine dies, and the
bundles are reserved on three others. All the learners are sent to one of those, and evaluators take the other bundles.
Right: the learners go on."""

from tools.moves import *
from upwell.util.placement_group import placement_group


@ray.remote(num_cpus=0, resources={"rig": 1})
class Model:
    def step(self):
        return 1


def main():
    for n, rigs in (4, 3), (5, 1), (6, 1), (7, 1):
        flags[n] = ["--resources", json.dumps({"rig": rigs})]
    machines(7)
    group = placement_group([{"rig": 1}] * 3)
    kinds = [Model.options(placement_group=group, placement_group_bundle_index=index) for index in range(3)]
    learners = [kind.remote() for kind in kinds]
    get([learner.step.remote() for learner in learners])
    make = ray.remote(lambda: [kind.remote() for kind in kinds])
    evaluators = sum(
        get([make.options(scheduling_strategy=on(n)["scheduling_strategy"]).remote() for n in (5, 6, 7)]), []
    )
    evaluated = [evaluator.step.remote() for evaluator in evaluators]
    kill_machine(4)
    steps = outcome([learner.step.remote() for learner in learners])
    return differs((steps, ray.wait(evaluated, timeout=0)[0]), ([1] * 3, []))


run(main)
