# Bug O7093: fixed.
"""A job ends with a busy actor, and is deleted at once. The node that listed it dies within `--linger-s`. The actor
runs for good. Takes: one ordinary fault, or a restart of the cluster. Seen: `upwell wait train && upwell delete
train`, and a death. 45 s later the simulator still loops and holds its CPUs. Right: it is ended after 10 s, as with
no death (the control), or with no `delete`.
"""

from tools.job_listings import *

SCRIPT = """
import time, upwell

@upwell.remote(num_cpus=2)
class Simulator:
    def ready(self):
        pass

    def loop(self):
        while True:
            time.sleep(0.1)

simulator = Simulator.remote()
upwell.get(simulator.ready.remote())
simulator.loop.remote()
"""


def main():
    up(3, 2)
    id = submit("train", SCRIPT)
    assert command("wait", "train").returncode == 0
    assert "--keep" in sys.argv or command("delete", "train").returncode == 0
    kill(id[:8])  # A job's ID begins with that of the node whose shard lists it.
    time.sleep(45)
    left = [(row["label"], row["why"]) for row in listed("actors") if row["state"] != "dead"]
    print(f"45 s after its job's end, with --linger-s 10, these actors live: {left}")
    return bool(left)


run(main)
