# Bug O1211: fixed.
"""`upwell slurm train.py` runs on one machine, and `upwell slurm --join JOB` lends it another. The lent job gets
SIGTERM, with all the time that it wants. Its node exits at once without handing anything over, the launcher deletes its
folder and exits with 0, and the script waits for ever for the actor that was there. (slurm.md advises three steady
machines, but nothing refuses or warns, and nothing has failed.) The same rule strands a shard when a cluster of
`--copies 1` is shrunk to one node, or all of its nodes share a machine.

Promise: D18, and slurm.md: "its nodes drain... actors and data move to the others". Right answer: the count is 4.
`--control` has three steady machines. Slurm's variables are set by hand."""

from tools.operating import *

SCRIPT = """
import os, time, upwell as ray
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near
@ray.remote
class Counter:
    count = 0
    def add(self):
        self.count += 1
        return self.count
ray.init()
while not (lent := [it for it in ray.nodes() if it["Alive"] and "spot" in it["Labels"].values()]):
    time.sleep(0.2)
time.sleep(3)
counter = Counter.options(scheduling_strategy=Near(lent[0]["NodeID"], soft=True)).remote()
print("counted", ray.get([counter.add.remote() for _ in range(3)]))
while not os.path.exists("preempted"):
    time.sleep(0.2)
print("the count is", ray.get(counter.add.remote(), timeout=30))
"""


def task(job, rank, machines, *words):
    env = dict(
        os.environ,
        SLURM_JOB_ID=str(job),
        SLURM_PROCID=str(rank),
        SLURMD_NODENAME=f"m{job}-{rank}",
        SLURM_STEP_NUM_NODES=str(machines),
        SLURM_STEP_NUM_TASKS=str(machines),
        SLURM_CPUS_ON_NODE="2",
        SLURM_CPUS_PER_TASK="2",
        SLURM_MEM_PER_NODE="4000",
    )
    return subprocess.Popen(
        [sys.executable, "-m", "upwell", "slurm", "--scratch", WORK, *words],
        env=env,
        stdout=open(f"{job}.out", "a"),
        stderr=subprocess.STDOUT,
    )


def main():
    Path("train.py").write_text(SCRIPT)
    machines = 3 if CONTROL else 1
    steady = [task(1, rank, machines, "train.py") for rank in range(machines)]
    assert until(lambda: "has a cluster" in Path("1.out").read_text()), Path("1.out").read_text()
    lent = task(2, 0, 1, "--join", "1")
    assert until(lambda: "counted" in Path("1.out").read_text()), Path("1.out").read_text()
    lent.terminate()
    print("the lent job exits with", lent.wait(60), "after:", last_line(Path("2.out").read_text().strip()))
    Path("preempted").touch()
    steady[0].wait(60)
    print(
        said := "\n".join(
            line for line in Path("1.out").read_text().splitlines() if line.startswith(("upwell", "the count"))
        )
    )
    return "the count is 4" not in said


run(main)
