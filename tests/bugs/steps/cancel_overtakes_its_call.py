# Bug S7204: fixed.
"""WRONG, silent, with one death: a saved cancellation is dropped, and the call takes effect seconds later.

A script finds another's actor by name, so its calls go by way of the node that made the actor. That node dies. The
script makes a call of 5 s, and queues `erase` behind it. An earlier call's reply then tells its shard where the
actor is. It cancels `erase`, and `cancel` returns. Over 5 s later `erase` begins, takes effect, and gives its
result. In the control nothing dies, `erase` raises `TaskCancelledError`, and has no effect. (The node is frozen
first, as a machine that loses power is silent.)
"""

import json
import subprocess
import sys
import time

import harness
import psutil
from harness import CONTROL, cli, get, kill, ray, run, up

MAKER = """
import sys, time
import upwell as ray
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

@ray.remote(num_cpus=0)
class Store:
    rows = ["kept"]
    def work(self, seconds):
        time.sleep(seconds)
    def erase(self):
        self.rows = []
        return time.time()
    def read(self):
        return self.rows

ray.init(sys.argv[1], namespace="lab")
place = NodeAffinitySchedulingStrategy("00000003", soft=False)
ray.get(Store.options(name="store", lifetime="detached", scheduling_strategy=place).remote().read.remote())
print(ray.get_runtime_context().get_node_id())
"""


def main():
    address = up(7, 1)
    nodes = {node["id"]: node for node in json.loads(cli("status", "--json"))["nodes"]}
    maker, caller = "00000001", "00000005"
    at = lambda node: nodes[node]["endpoint"] + "/" + address.partition("/")[2]
    assert subprocess.check_output([sys.executable, "-c", MAKER, at(maker)], text=True).strip() == maker
    ray.init(address=at(caller), namespace="lab")
    assert ray.get_runtime_context().get_node_id() == caller
    store = ray.get_actor("store")
    first = store.work.remote(0.6)
    time.sleep(0.3)
    if not CONTROL:
        psutil.Process(harness._pids[maker]).suspend()
    _, erase = store.work.remote(5), store.erase.remote()
    get(first)
    ray.cancel(erase)
    cancelled_at = time.time()
    time.sleep(3)
    kill(maker)
    try:
        print(f"the call began {get(erase) - cancelled_at:.1f} s after `cancel` had returned")
    except ray.exceptions.TaskCancelledError:
        print("the call was cancelled")
    print(f"got {(rows := get(store.read.remote()))}, expected ['kept']")
    return rows != ["kept"]


run(main)
