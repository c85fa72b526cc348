# Bug O7092: fixed.
"""A broken promise, which leaves cores taken for good. One ordinary fault. A job with `--linger-s 30` ends,
and leaves a busy actor. It is deleted, so that its name can be used again, and the node that had listed it dies
before the 30 s are over. The actor is never ended. It should be, 30 s after the script. With `--control` the job is
not deleted, the same node dies, and the actor is ended.
"""

from tools.operators_cluster import *

SCRIPT = """
import time
import upwell as ray

@ray.remote(num_cpus=1)
class Simulator:
    def loop(self):
        while True:
            time.sleep(0.1)

simulator = Simulator.remote()
ray.get(simulator.__ray_ready__.remote())
simulator.loop.remote()
"""


def main():
    cluster = Cluster().up(nodes=4)
    job = cluster.must("submit", "--name", "job", "--linger-s", 30, "--wait", write("train.py", SCRIPT))
    if not CONTROL:
        cluster.must("delete", "job")
    cluster.kill(job[:8])
    time.sleep(10)

    def left():
        return [row["state"] for row in cluster.listed("actors") if "Simulator" in json.dumps(row)]

    assert left() or not CONTROL  # `delete` ends them at once.
    is_gone = until(lambda: not left(), 70)
    print(f"simulators that are left: {left()}")
    return not is_gone


run(main)
