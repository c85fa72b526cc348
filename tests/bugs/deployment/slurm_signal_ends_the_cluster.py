# Bug O3501: fixed.
"""A job has asked Slurm for a warning by another signal than TERM, USR1 or USR2, which reaches either each launcher or
every process. It ended the launchers, the nodes or the workers. The script should hear each signal once, its actors
should live on, and a task should still be able to end its own child, or itself, by that signal."""

import contextlib

from tools.commands import *

NAMES = "HUP INT QUIT ALRM TERM USR1 USR2 PIPE URG CONT TSTP XCPU WINCH PWR RTMIN".split()
TRAIN = """
    import os, signal, subprocess, sys, time
    from pathlib import Path
    import ray

    @ray.remote(max_restarts=0, scheduling_strategy="SPREAD")
    class Learner:
        def step(self):
            return os.getpid()

    @ray.remote
    def end_a_child(number):
        child = subprocess.Popen(["sleep", "600"])
        child.send_signal(number)
        return child.wait()

    @ray.remote(max_retries=0)
    def time_out():
        signal.alarm(1)
        time.sleep(600)

    def note(number, _frame):
        os.write(heard, f"{signal.Signals(number).name}\\n".encode())

    heard = os.open("heard", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for name in sys.argv[1:]:
        signal.signal(getattr(signal, f"SIG{name}"), note)
    learners = [Learner.remote() for _ in range(3)]
    pids = ray.get([learner.step.remote() for learner in learners])
    Path("begun").touch()
    while not Path("sent").exists():
        time.sleep(0.1)
    print(pids == ray.get([learner.step.remote() for learner in learners], timeout=30))
    print(ray.get([end_a_child.remote(number) for number in (1, 2, 3, 14)], timeout=30))
    try:
        ray.get(time_out.remote(), timeout=30)
    except ray.exceptions.WorkerCrashedError:
        print(sum(node["Alive"] for node in ray.nodes()))
"""


def main():
    tasks = [srun_task(rank, 3, script("train.py", TRAIN), *NAMES) for rank in range(3)]
    assert until((WORK / "begun").exists, 90)
    launchers, sent = [psutil.Process(task.pid) for task in tasks], []
    nodes = [it for launcher in launchers for it in launcher.children() if "node" in it.cmdline()]
    for reaches_all in True, False:
        for name in NAMES:
            others = [it for launcher in launchers for it in launcher.children(recursive=True) if reaches_all]
            for process in *launchers, *others:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(getattr(signal, f"SIG{name}"))
            sent.append(f"SIG{name}")
            if not until(lambda: len(lines("heard")) >= len(sent)):
                return differs(lines("heard"), sent)
    living = sum(it.is_running() for it in nodes)
    (WORK / "sent").touch()
    status, out, err = finish(tasks[0], 90)
    print(err)
    return differs([lines("heard"), living, status, out], [sent, 3, 0, "True\n[-1, -2, -3, -14]\n3\n"])


run(main)
