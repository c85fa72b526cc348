# Bug O290: fixed.
"""A lent Slurm job is preempted. Workers whose children had long ended killed themselves. They should be drained."""

import contextlib

from tools.commands import *

TRAIN = """
    import subprocess, sys, time
    from pathlib import Path
    import ray
    from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

    @ray.remote(num_cpus=0, max_retries=0)
    def innocent():
        time.sleep(8)
        return "done"

    @ray.remote(num_cpus=0, max_retries=0)
    def zombie():
        child = subprocess.Popen(["true"])  # A notification, say. It has long ended.
        time.sleep(1)
        Path("a").touch()
        time.sleep(6)
        return "done"

    class Counter:
        def __init__(self, how):
            self.count = 0
            if how == "zombie":
                self.child = subprocess.Popen(["false"])

        def step(self):
            time.sleep(0.1)
            self.count += 1
            return self.count

    ray.init()
    Path("running").touch()
    while not (lent := [n["NodeID"] for n in ray.nodes() if n["NodeManagerHostname"] == "spare" and n["Alive"]]):
        time.sleep(0.2)
    time.sleep(3)
    there = dict(scheduling_strategy=NodeAffinitySchedulingStrategy(lent[0], soft=True))
    make = lambda how: ray.remote(num_cpus=0, max_restarts=0, **there)(Counter).remote(how)
    actors = dict(plain=make("plain"), zombie=make("zombie"))
    ray.get([actor.step.remote() for actor in actors.values()])
    refs = {"task": zombie.options(**there).remote(), "innocent": innocent.options(**there).remote()}
    refs |= {name: [actor.step.remote() for _ in range(49)][-1] for name, actor in actors.items()}

    def outcome(ref):
        try:
            return ray.get(ref, timeout=40)
        except Exception as error:
            return type(error).__name__

    print({name: outcome(ref) for name, ref in refs.items()})
"""


def main():
    tasks = [srun_task(rank, 3, script("train.py", TRAIN)) for rank in range(3)]
    assert until((WORK / "running").exists, 60)
    given = dict(JOB_ID=8, STEP_ID=0, STEP_NUM_NODES=1, STEP_NUM_TASKS=1, PROCID=0, MEM_PER_NODE=4000, CPUS_ON_NODE=2)
    variables = {f"SLURM_{name}": str(value) for name, value in given.items()} | {"SLURMD_NODENAME": "spare"}
    lent = psutil.Process(launch(UPWELL, "slurm", "--join", 7, env=os.environ | variables).pid)
    assert until((WORK / "a").exists, 60)
    time.sleep(1.5)
    everybody = [lent, *lent.children(recursive=True)]
    for process in everybody:
        with contextlib.suppress(psutil.NoSuchProcess):
            if not CONTROL:
                process.terminate()
    status, out, err = finish(tasks[0], 90)
    return differs(out.strip(), str(dict(task="done", innocent="done", plain=50, zombie=50)))


run(main)
