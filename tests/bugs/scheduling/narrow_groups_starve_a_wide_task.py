# Bug M10: fixed.
"""Eight threads keep making and removing groups of one core, on a node of four. A task that needs all four never runs.
It should within seconds."""

from tools.shared_folder import *
from upwell.util.placement_group import placement_group, remove_placement_group


@ray.remote(num_cpus=4)
def evaluate():
    return "done"


def sweep(lane, finished):
    for _ in range(2 if CONTROL else 200):
        ray.get((group := placement_group([{"CPU": 1}])).ready())
        time.sleep(1 + lane / 7)
        remove_placement_group(group)
        finished.append(lane)


def main():
    cluster(1, 4)
    finished = []
    for lane in range(8):
        threading.Thread(target=sweep, args=(lane, finished), daemon=True).start()
    until(lambda: len(finished) >= 2)
    before, result = len(finished), answer(evaluate.remote(), 60)
    print(len(finished) - before, "groups ended meanwhile")
    return differs(result, "done")


run(main)
