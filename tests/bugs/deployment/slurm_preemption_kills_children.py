# Bug O140: fixed.
"""A lent Slurm job is preempted, and every process gets SIGTERM. The commands that tasks are running die, while their
workers live on, and save that as the result. Every answer should be right, and a task whose child ignores the signal
should go on. Slurm's variables stand in for srun. The control kills the same machine with no warning."""

import contextlib

from tools.commands import *

TRAIN = """
    import subprocess, sys, time
    from pathlib import Path
    import ray
    from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

    @ray.remote(num_cpus=0)
    def simulate():
        return subprocess.check_output("touch a; sleep 6; echo 42", shell=True, text=True)

    @ray.remote(num_cpus=0)
    def count():
        return len(subprocess.getoutput("touch b; for i in 1 2 3 4 5 6; do echo $i; sleep 1; done").split())

    @ray.remote(num_cpus=0, max_retries=0)
    def outlast():
        from multiprocessing import resource_tracker
        resource_tracker.ensure_running()
        time.sleep(1)
        Path("c").touch()
        time.sleep(5)
        return "done"

    @ray.remote(num_cpus=0)
    class Simulator:
        def __init__(self):
            code = "import sys\\nfor n, _ in enumerate(sys.stdin, 1): print(n, flush=True)"
            self.child = subprocess.Popen([sys.executable, "-c", code], stdin=-1, stdout=-1, text=True, bufsize=1)

        def step(self):
            time.sleep(0.2)
            self.child.stdin.write("step\\n")
            return int(self.child.stdout.readline())

    ray.init()
    Path("running").touch()
    while not (lent := [n["NodeID"] for n in ray.nodes() if n["NodeManagerHostname"] == "spare" and n["Alive"]]):
        time.sleep(0.2)
    time.sleep(3)
    there = dict(scheduling_strategy=NodeAffinitySchedulingStrategy(lent[0], soft=True))
    simulator = Simulator.options(**there).remote()
    ray.get(simulator.step.remote())
    refs = [task.options(**there).remote() for task in (simulate, count, outlast)]
    steps = [simulator.step.remote() for _ in range(30)]

    def outcome(ref):
        try:
            return ray.get(ref, timeout=40)
        except Exception as error:
            return type(error).__name__

    print([outcome(ref) for ref in refs], [outcome(ref) for ref in steps] == list(range(2, 32)))
    print("steps:", [outcome(ref) for ref in steps], file=sys.stderr)
"""


def main():
    tasks = [srun_task(rank, 3, script("train.py", TRAIN)) for rank in range(3)]
    assert until((WORK / "running").exists, 60)
    given = dict(JOB_ID=8, STEP_ID=0, STEP_NUM_NODES=1, STEP_NUM_TASKS=1, PROCID=0, MEM_PER_NODE=2000, CPUS_ON_NODE=2)
    variables = {f"SLURM_{name}": str(value) for name, value in given.items()} | {"SLURMD_NODENAME": "spare"}
    lent = psutil.Process(launch(UPWELL, "slurm", "--join", 7, env=os.environ | variables).pid)
    assert until(lambda: all((WORK / name).exists() for name in "abc"), 60)
    time.sleep(0.5)
    for process in [lent, *lent.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill() if CONTROL else process.terminate()
    status, out, err = finish(tasks[0], 90)
    print(*[line for line in err.splitlines() if line.startswith("steps:")])
    expected = f"['42\\n', 6, '{'WorkerCrashedError' if CONTROL else 'done'}'] True\n"
    print(f"status {status}, output {out!r}; expected 0 and {expected!r}")
    return (status, out) != (0, expected)


run(main)
