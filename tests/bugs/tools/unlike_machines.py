"""Machines of unlike sizes, and a counter."""

from tools.machines import *
from upwell.util import placement_group, placement_group_table
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy as Inside


class Sized(Machine):
    def __init__(self, number, size):
        super().__init__(number)
        self.size = size.split()

    def start(self, *flags):
        self.flags = flags or getattr(self, "flags", ())
        own = ["--listen", self.endpoint, "--machine", f"m{self.number}", "--dir", self.dir, "--id", self.id]
        command = [UPWELL, "node", *own, *self.size, *self.flags]
        self.process = subprocess.Popen(command, stdout=open(self.log, "a"), stderr=subprocess.STDOUT)
        wait_until(self.is_listening, 10)
        return self


def cluster_of(*sizes):
    machines = [Sized(number, size) for number, size in enumerate(sizes, 1)]
    connect(address := form(machines), machines[0])
    return machines, address


def lose(machine):
    if not CONTROL:
        kill_nodes(machine)


def counter(**options):
    """It has counted to 1."""

    class Counter:
        count = 0

        def add(self):
            self.count += 1
            return self.count

        def node(self):
            return ray.get_runtime_context().get_node_id()

    get((actor := ray.remote(Counter).options(**options).remote()).add.remote())
    return actor


def one(**options):
    return ray.remote(lambda: 1).options(**options)


def answer(ref, seconds=40):
    return attempt(lambda: ray.get(ref), seconds)
