# Bug M1217: fixed.
"""D40, B5: "A placement group's bundle has one holder."

Four tasks each need the whole of one bundle, so they take turns. Each reads a count from an actor, works, and writes it
back plus one. The bundle's machine dies while the first is working. Seen: a waiting task is given the new bundle
between the first's read and its write, which is then replayed with the old count. An update is lost, with no warning. A
custom resource of 1 does the same, though eviction.rs knows that a task "may be using it as a lock". Right: 4. The
control kills nothing."""

from tools.moves import *
from upwell.util.placement_group import placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@ray.remote
class Count:
    value, machine = 0, None

    def read(self, machine=None):
        self.machine = machine or self.machine
        return self.value, self.machine

    def write(self, value):
        self.value = value


@ray.remote(num_cpus=0, resources={"lab": 1000})
def add_one(count):
    value, _ = ray.get(count.read.remote(int(ray.get_runtime_context().get_node_id())))
    time.sleep(3)
    ray.get(count.write.remote(value + 1))


@ray.remote
def parent(count, group):
    ray.get(add_one.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group, 0)).remote(count))


def main():
    machines()
    count, group = Count.options(**on(1)).remote(), placement_group([{"lab": 1000}])
    begin = lambda n: parent.options(scheduling_strategy=on(n)["scheduling_strategy"]).remote(count, group)
    refs = [begin(1)]
    machine = until(lambda: get(count.read.remote())[1])
    refs += [begin(n) for n in nodes if n != machine]
    time.sleep(1)
    kill_machine(machine)
    get(refs)
    print("the count is", value := get(count.read.remote())[0])
    return value != 4


run(main)
