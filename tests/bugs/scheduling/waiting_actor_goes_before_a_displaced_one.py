# Bug M1218: fixed.
"""Two machines have the same devices, all of which actors hold. More actors and groups wait for them. One machine dies,
and the other's actors then end. Seen: the waiting ones take devices, and actors that had lost theirs never answer
again. Right: those go first."""

from tools.moves import *
from upwell.util.placement_group import placement_group

DEVICES = [f"device{number}" for number in range(6)]


@ray.remote(num_cpus=0)
class Worker:
    def step(self):
        return 1

    def queue_up(self):
        self.waiting = holders(), [placement_group([{device: 1}]) for device in DEVICES]


def holders(**options):
    return [Worker.options(resources={device: 1}, **options).remote() for device in DEVICES]


def has_failed_over(node):
    shards = json.loads(ask("status", "--json"))["shards"]
    return all(len(it["backups"]) == 2 and node not in (it["primary"], *it["backups"]) for it in shards)


def main():
    flags[4] = flags[5] = ["--resources", json.dumps(dict.fromkeys(DEVICES, 1))]
    machines(5)
    displaced, ending = (holders(scheduling_strategy=on(n)["scheduling_strategy"]) for n in (4, 5))
    get([actor.step.remote() for actor in displaced + ending])
    others = [Worker.options(**on(n)).remote() for n in (1, 2, 3)]
    get([other.queue_up.remote() for other in others])
    kill_machine(4)
    steps = [actor.step.remote() for actor in displaced]
    until(lambda: CONTROL or has_failed_over("00000004"))
    ray.wait(steps, timeout=5)
    for actor in ending:
        ray.kill(actor)
    return differs(outcome(steps), [1] * len(DEVICES))


run(main)
