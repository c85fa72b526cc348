# Bug O1123: fixed.
"""A submitted script runs its experiments in `multiprocessing` children, which submit tasks. `upwell stop JOB` says
"The script has been stopped", and kills the children, but their tasks run on and hold their cores. The same for a
child started by `subprocess`, as by a sweep's launcher."""

from tools.operating import *

JOB = f"""
import multiprocessing, threading, time, upwell as ray
@ray.remote
def rollout():
    time.sleep(500)
def experiment():
    ray.get([rollout.remote() for _ in range(3)])
ray.init()
for child in [{"threading.Thread" if CONTROL else "multiprocessing.Process"}(target=experiment) for _ in range(2)]:
    child.start()
child.join()
"""


def main():
    cluster = Cluster().up()
    Path("job.py").write_text(JOB)
    job = cluster.must("submit", "job.py")

    def rollouts():
        return sum("rollout" in row["label"] for row in cluster.listed("tasks"))

    assert until(lambda: rollouts() == 6)
    print(cluster.must("stop", job))
    until(lambda: not rollouts(), 20)
    print(f"{rollouts()} of the job's tasks run after `upwell stop`, expected 0")
    return rollouts()


run(main)
