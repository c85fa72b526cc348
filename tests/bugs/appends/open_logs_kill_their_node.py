# Bug M7097: fixed.
"""CRASH of a node. It takes no fault: a hard limit of 1,024 open files, and some hundreds of logs that a node's
workers keep open. Seen: four actors on one node have 200 logs each, far within their own limits. As they append
their second lines, the node exits: "the disk failed at .../blobs: Too many open files". The answers are still right,
since the actors are recovered elsewhere. Right: the node lives, as it does with 20 logs each (the control).
"""

from harness import *

import resource

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near


@ray.remote(num_cpus=0)
class Environments:
    def __init__(self, name, count):
        self.logs = [open(f"{DIR}/logs/{name}-{index}", "a", buffering=1) for index in range(count)]

    def step(self, number):
        for log in self.logs:
            print(number, file=log)
        return np.ones(100_000)


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    start(3, 2)
    os.mkdir(f"{DIR}/logs")
    here = Environments.options(scheduling_strategy=Near(ray.get_runtime_context().get_node_id(), soft=True))
    actors = [here.remote(name, 20 if CONTROL else 200) for name in range(4)]
    for number in range(6):
        get([actor.step.remote(number) for actor in actors], 100)
    dead = [node["id"] for node in json.loads(cli("status", "--json"))["nodes"] if not node["alive"]]
    words = subprocess.run(f"grep -h 'node stops' {DIR}/*/*.log", shell=True, capture_output=True, text=True).stdout
    print(f"nodes that have died: {dead} {words.strip()}")
    return bool(dead)


run(main)
