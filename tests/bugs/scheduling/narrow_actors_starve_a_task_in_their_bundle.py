# Bug M10: fixed.
"""Eight threads keep making actors of one core in a bundle of four. A task that needs the whole bundle never runs. It
should within seconds."""

from tools.shared_folder import *
from upwell.util.placement_group import placement_group


@ray.remote(num_cpus=1)
class Trial:
    def run(self, seconds):
        time.sleep(seconds)


def sweep(group, lane, finished):
    for _ in range(1 if CONTROL else 200):
        ray.get(Trial.options(placement_group=group).remote().run.remote(1 + lane / 7))
        finished.append(lane)


def main():
    cluster(1, 4)
    group, finished = placement_group([{"CPU": 4}]), []
    for lane in range(8):
        threading.Thread(target=sweep, args=(group, lane, finished), daemon=True).start()
    until(lambda: finished)
    return differs(answer(ray.remote(lambda: "done").options(num_cpus=4, placement_group=group).remote(), 15), "done")


run(main)
