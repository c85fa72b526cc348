# Bug R153: fixed.
"""`PlacementGroup.wait` decided by a clock that is not recorded. An actor whose replay was quicker died in that."""

from tools.placement import *


@ray.remote(on_divergence="fail")
class Manager:
    def __init__(self):
        self.polls, self.group = 0, placement_group([{"CPU": 64}])  # It waits for a large machine.

    def poll(self):
        if not ray.get_runtime_context().was_current_actor_reconstructed:  # As when a save is held up.
            self.group._layout = lambda real=self.group._layout: time.sleep(0.4) or real()
        self.polls += 1
        return self.group.wait(0.3), self.polls


def main():
    start(1)
    manager = Manager.remote()
    get(manager.poll.remote())
    ray.kill(manager, no_restart=False)
    return differs(answer(manager.poll.remote()), (False, 2))


run(main)
