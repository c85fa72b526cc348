# Bug M1218: fixed.
"""B2, B5. Actors hold each of one machine's devices, and placement groups of other actors' wait for those. The machine
restarts. Seen: some devices go to the waiting groups, and their actors never answer again. It is a race, so there are
16, and up to three restarts. Right: the actors go on. scheduling/waiting_group_takes_a_lost_ones_room guards this for a
lost group, but not for a lost actor. The control kills nothing."""

from tools.moves import *
from upwell.util.placement_group import placement_group

DEVICES = [f"device{number}" for number in range(16)]


@ray.remote(num_cpus=0)
class Worker:
    def step(self):
        return 1

    def reserve(self, devices):
        self.groups = [placement_group([{device: 1}]) for device in devices]

    def reserved(self):
        return sum(group.wait(0.1) for group in self.groups)


def main():
    flags[4] = ["--resources", json.dumps(dict.fromkeys(DEVICES, 1))]
    machines(5)
    holders = [Worker.options(resources={device: 1}).remote() for device in DEVICES]
    get([holder.step.remote() for holder in holders])
    others = [Worker.options(**on(n)).remote() for n in (1, 2, 3, 5)]
    get([other.reserve.remote(DEVICES[place::4]) for place, other in enumerate(others)])
    for _ in range(3):
        time.sleep(2)
        if not CONTROL:
            kill_machine(4), time.sleep(0.1), boot(4), ready(5)
        if silent := ray.wait([holder.step.remote() for holder in holders], num_returns=16, timeout=30)[1]:
            break
    print(
        f"{len(silent)} actors are silent, and {sum(get([other.reserved.remote() for other in others]))} groups placed"
    )
    return bool(silent)


run(main)
