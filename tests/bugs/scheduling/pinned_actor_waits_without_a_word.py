# Bug M14: fixed.
"""A script pins an actor to its own node with `soft=False`, as programs do to keep files beside the driver, and
that node dies. The script moves to another node, and its next call waits for ever. placement.md says that it is
warned, and it is not. It should be, or get an error, within 30 s. The control pins the actor to another node and
kills that."""

from tools.small_memory import *

SCRIPT = """
import sys
import upwell as ray

ray.init(address=sys.argv[1])
node = ray.get_runtime_context().get_node_id()
if sys.argv[2] == "another":
    node = next(row["NodeID"] for row in ray.nodes() if row["NodeID"] != node)


@ray.remote(scheduling_strategy=ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(node, soft=False))
class Storage:
    def read(self):
        pass


storage = Storage.remote()
ray.get(storage.read.remote())
print(node, flush=True)
while ray.wait([storage.read.remote()], timeout=30)[0]:
    pass
"""


def main():
    command = [sys.executable, "-c", SCRIPT, up(), "another" if CONTROL else "own"]
    script = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    node = script.stdout.readline().strip()
    root = psutil.Process(next(row["pid"] for row in json.loads(cli("status", "--json"))["nodes"] if row["id"] == node))
    for process in [root, *root.children(recursive=True)]:
        try:
            process.kill()
        except psutil.NoSuchProcess:
            pass
    told = [line for line in script.communicate(timeout=90)[1].splitlines() if "Storage" in line]
    print(f"the script was told: {told[0] if told else 'nothing'}")
    return not told


run(main)
