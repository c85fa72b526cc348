# Bug O290: fixed.
"""A task has ended its child by SIGTERM, and has not waited for it. Later its lent Slurm job is preempted. Its worker
kills itself, and with `max_retries=0` the task fails. Right: it is drained."""

import contextlib

from tools.commands import *

TRAIN = """
    import subprocess, time
    from pathlib import Path
    import ray
    from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

    @ray.remote(num_cpus=0, max_retries=0)
    def work():
        child = subprocess.Popen(["sleep", "60"])
        child.terminate()
        time.sleep(1)
        Path("begun").touch()
        time.sleep(4)
        return "done"

    ray.init()
    Path("running").touch()
    while not (lent := [n["NodeID"] for n in ray.nodes() if n["NodeManagerHostname"] == "spare" and n["Alive"]]):
        time.sleep(0.2)
    time.sleep(3)
    try:
        print(ray.get(work.options(scheduling_strategy=NodeAffinitySchedulingStrategy(lent[0], soft=True)).remote()))
    except ray.exceptions.RayError as error:
        print(type(error).__name__)
"""


def main():
    tasks = [srun_task(rank, 3, script("train.py", TRAIN)) for rank in range(3)]
    assert until((WORK / "running").exists, 60)
    given = dict(JOB_ID=8, STEP_ID=0, STEP_NUM_NODES=1, STEP_NUM_TASKS=1, PROCID=0, MEM_PER_NODE=4000, CPUS_ON_NODE=2)
    variables = {f"SLURM_{name}": str(value) for name, value in given.items()} | {"SLURMD_NODENAME": "spare"}
    lent = psutil.Process(launch(UPWELL, "slurm", "--join", 7, env=os.environ | variables).pid)
    assert until((WORK / "begun").exists, 60)
    for process in [] if CONTROL else [lent, *lent.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()
    return differs(finish(tasks[0], 60)[1].strip(), "done")


run(main)
