"""`upwell slurm --resume`, with its tasks started by hand. deployment/test_slurm.py has it under a real Slurm."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from support import PATIENCE_S, UPWELL, run_upwell, until, write_files

TRAINING = """
    import os, sys, time, ray

    @ray.remote(num_cpus=0, scheduling_strategy="SPREAD")
    class Simulator:
        total = 0

        def step(self, number):
            self.total += number
            return self.total

    simulators = [Simulator.remote() for _ in range(4)]
    for number in range(400):
        totals = ray.get([simulator.step.remote(number) for simulator in simulators])
        with open("steps", "a") as file:
            print(number, file=file)
        if number % 100 == 99:
            print("stage", number // 100, ray.cluster_resources().get("licence"))
            while not os.path.exists(f"gate-{number // 100}"):
                time.sleep(0.05)
    print(totals)
    sys.exit(5)
"""
LEFT_BY_A_FAILURE = ["address", "cluster.key", "lock", "nodes", "output.log", "run.json"]


@pytest.fixture
def allocate(tmp_path, home):
    """Gives the tasks of one allocation. No real Slurm is on their path."""
    restarts, started = itertools.count(), []

    def start(machines, *words, cpus=1):
        restart, tasks = next(restarts), []
        given = {"JOB_ID": 7, "RESTART_COUNT": restart, "CPUS_ON_NODE": cpus, "MEM_PER_NODE": 4000 * cpus}
        given |= {"STEP_NUM_NODES": machines, "STEP_NUM_TASKS": machines}
        for rank in range(machines):
            variables = {f"SLURM_{name}": str(it) for name, it in (given | {"PROCID": rank}).items()}
            variables |= {"SLURMD_NODENAME": f"host-{restart}-{rank}", "PATH": str(tmp_path)}
            with open(tmp_path / f"output-{restart}", "a") as output:
                command = [*UPWELL, "slurm", "--resume", "run", "--network", "lo", *words]
                options = {"cwd": tmp_path, "env": os.environ | variables, "stdout": output, "stderr": output}
                tasks.append(subprocess.Popen(command, **options))
        started.extend(tasks)
        return tasks, (tmp_path / f"output-{restart}").read_text

    yield start
    signal_all(started, signal.SIGKILL)
    for task in started:
        task.wait()


def signal_all(tasks, number):
    signal_trees([psutil.Process(task.pid) for task in tasks if task.poll() is None], number)


def signal_trees(roots, number):
    for process in [each for it in roots for each in (it, *it.children(recursive=True))]:
        try:
            process.send_signal(number)
        except psutil.NoSuchProcess:
            continue


def statuses_of(tasks):
    return [task.wait(PATIENCE_S) for task in tasks]


def test_a_job_goes_on_through_allocations_of_other_sizes_however_each_ends(allocate, tmp_path):
    write_files(tmp_path, {"train.py": TRAINING})
    words = '--node-flag=--resources={"licence": 1}', "train.py"
    for stage, (machines, number) in enumerate([(2, signal.SIGTERM), (5, signal.SIGKILL), (1, signal.SIGTERM)]):
        tasks, output = allocate(machines, *words)
        until(lambda: "has a cluster at" in output())  # noqa: B023
        (tmp_path / f"gate-{stage - 1}").touch()
        until(lambda: f"stage {stage} {machines}.0" in output())  # noqa: B023
        until(lambda: len(list((tmp_path / "run/nodes").glob("[0-9]"))) == max(3, machines))  # noqa: B023
        if stage == 0:
            rivals, said = allocate(2, *words)
            assert statuses_of(rivals) == [1, 0] and "another allocation" in said()
        signal_all(tasks, number)
        assert statuses_of(tasks)[0] == (os.EX_TEMPFAIL if number == signal.SIGTERM else -number)
    tasks, output = allocate(1, "other.py")
    assert statuses_of(tasks) == [1] and "has a run of `train.py`" in output()
    for stage in 2, 3:
        (tmp_path / f"gate-{stage}").touch()
    tasks, output = allocate(4, *words)
    assert statuses_of(tasks) == [5, 0, 0, 0], output()
    assert (tmp_path / "steps").read_text().split() == list(map(str, range(400)))
    expected = ["stage 0 2.0", "stage 1 5.0", "stage 2 1.0", "stage 3 4.0", str([sum(range(400))] * 4)]
    assert (tmp_path / "run/output.log").read_text().splitlines() == expected
    assert sorted(it.name for it in (tmp_path / "run").iterdir()) == LEFT_BY_A_FAILURE
    tasks, output = allocate(2, *words)
    assert statuses_of(tasks) == [5, 0] and "has ended already" in output()
    assert sorted(it.name for it in (tmp_path / "run").iterdir()) == LEFT_BY_A_FAILURE
    assert json.loads((tmp_path / "run/run.json").read_text())["name"] == "run"


def test_machines_find_each_other_anew_though_the_first_had_died_before_the_rest(allocate, tmp_path):
    write_files(tmp_path, {"train.py": TRAINING})
    tasks, output = allocate(3, "train.py")
    until(lambda: "stage 0" in output())
    signal_all(tasks[:1], signal.SIGKILL)
    (tmp_path / "gate-0").touch()
    until(lambda: "199" in (tmp_path / "steps").read_text().split())
    signal_all(tasks, signal.SIGKILL)
    statuses_of(tasks)
    with contextlib.ExitStack() as taken:
        for port in re.findall(r":(\d+)", (tmp_path / "run/address").read_text()):
            until(lambda: not is_taken(int(port)))  # noqa: B023
            taken.enter_context(socket.create_server(("127.0.0.1", int(port))))
        for stage in 1, 2, 3:
            (tmp_path / f"gate-{stage}").touch()
        tasks, output = allocate(2, "train.py")
        assert statuses_of(tasks) == [5, 0], output()
    assert (tmp_path / "steps").read_text().split() == list(map(str, range(400)))


def test_the_data_goes_only_once_the_output_is_written_and_the_jobs_that_it_submitted_have_ended(allocate, tmp_path):
    launcher = """
        from ray.job_submission import JobSubmissionClient
        JobSubmissionClient().submit_job(entrypoint="python trial.py")
        print("submitted")
    """
    write_files(tmp_path, {"sweep.py": launcher, "trial.py": "import time; time.sleep(5); open('tried', 'x')"})
    write_files(tmp_path, {"run/lock": ""})
    (tmp_path / "run/output.log.draft").symlink_to("/dev/full")
    tasks, output = allocate(1, "sweep.py")
    assert statuses_of(tasks) == [1] and "its data stays" in output(), output()
    assert (tmp_path / "tried").exists()
    (tmp_path / "run/output.log.draft").unlink()
    tasks, output = allocate(1, "sweep.py")
    assert statuses_of(tasks) == [0], output()
    assert (tmp_path / "run/output.log").read_text() == "submitted\n"
    assert sorted(it.name for it in (tmp_path / "run").iterdir()) == ["lock", "output.log", "run.json"]


def test_a_warning_is_answered_by_a_requeue_though_the_controller_is_busy_at_first(allocate, tmp_path):
    scontrol = f"""#!/bin/sh
        [ -e {tmp_path}/asked ] && echo "$@" > {tmp_path}/requeued && exit 0
        echo "Socket timed out on send/recv operation" >&2 && : > {tmp_path}/asked && exit 1
    """
    write_files(tmp_path, {"train.py": TRAINING, "scontrol": scontrol})
    (tmp_path / "scontrol").chmod(0o755)
    tasks, output = allocate(1, "train.py")
    until(lambda: "stage 0" in output())
    tasks[0].send_signal(signal.SIGUSR1)
    assert statuses_of(tasks) == [os.EX_TEMPFAIL]
    assert (tmp_path / "requeued").read_text() == "requeue 7\n"


def is_taken(port):
    return any(it.laddr.port == port and it.status == psutil.CONN_LISTEN for it in psutil.net_connections("tcp"))


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["--node-flag=--dir=/tmp", "train.py"], "expected --NAME=VALUE"),
        (["--node-flag=--cpus=many", "train.py"], "expected a number"),
        (["--scratch=.", "train.py"], "cannot be used with"),
        (["missing.py"], "there is no script"),
    ],
)
def test_bad_input_is_refused_and_leaves_the_folder_free(allocate, tmp_path, words, complaint):
    write_files(tmp_path, {"train.py": "print('ran')"})
    tasks, output = allocate(1, *words)
    assert statuses_of(tasks)[0] and complaint in output()
    tasks, output = allocate(1, "train.py")
    assert statuses_of(tasks) == [0] and "ran" in output()


def test_a_folder_with_other_files_is_left_alone(allocate, tmp_path):
    write_files(tmp_path, {"run/nodes/mine": "kept"})
    tasks, output = allocate(2, "train.py")
    assert statuses_of(tasks) == [1, 0] and "holds other files" in output()
    assert (tmp_path / "run/nodes/mine").read_text() == "kept"


@pytest.mark.heavy
@pytest.mark.timeout(900)
def test_ppo_learns_through_deaths_a_preemption_and_two_bugs_with_each_sample_and_point_once(allocate, tmp_path):
    import torch
    from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

    project = shutil.copytree(Path(__file__).parent.parent / "examples/ppo", tmp_path / "ppo")
    sound, first_line = (project / "workers.py").read_text(), '        parts = [fragment["steps"]'
    planted = sound.replace(first_line, f"        assert self.updates < 20 or self.decay\n{first_line}")
    (project / "workers.py").write_text(planted)
    script, logging = (project / "train.py").read_text(), "        for name, value in figures.items():"
    (project / "train.py").write_text(script.replace(logging, f"        assert update < 25 or best\n{logging}"))
    sizes = "--env InvertedPendulum-v5 --updates 30 --simulators 2 --envs 16 --horizon 32 --evaluate-every 5"
    words = "--name", "ppo-3", "--pause-on-error", "ppo/train.py", "--out", tmp_path / "out", *sizes.split()

    def await_line(text):
        """Each step on the way has the usual patience."""
        while text not in (before := output()):
            until(lambda: output() != before)

    tasks, output = allocate(3, *words, cpus=2)
    await_line("update 5:")
    signal_trees(psutil.Process(tasks[1].pid).children(), signal.SIGKILL)
    await_line("update 8:")
    signal_all(tasks[2:], signal.SIGKILL)
    await_line("update 14:")
    signal_all(tasks, signal.SIGTERM)
    assert statuses_of(tasks) == [os.EX_TEMPFAIL, 0, -signal.SIGKILL]
    tasks, output = allocate(2, *words, cpus=3)
    for who, file, text in ("Learner.update", "workers.py", sound), ("the script", "train.py", script):
        await_line(f"paused: {who} raised")
        (project / file).write_text(text)
        resumed = run_upwell("resume", "ppo-3", "--reload", "--address", (tmp_path / "run/address").read_text())
        assert resumed.returncode == 0, resumed.stderr
    await_line("done: 30720 samples")
    assert statuses_of(tasks) == [0, 0]

    kept = (tmp_path / "run/output.log").read_text()
    print(kept, file=sys.stderr)
    assert re.findall(r"^update (\d+)", kept, re.MULTILINE) == [str(it) for it in range(1, 31)]
    learnt = torch.load(tmp_path / "out/checkpoint-000030.pt")["learnt"]
    by_simulator = [[fragment for number, fragment in learnt if number == it] for it in range(2)]
    assert len(learnt) == 60 and all(its == list(range(1, len(its) + 1)) for its in by_simulator)
    board = EventAccumulator(str(tmp_path / "out"), purge_orphaned_data=False).Reload()
    assert [point.step for point in board.Scalars("train/loss")] == [1024 * it for it in range(1, 31)]
    scores = sorted((point.step, point.value) for point in board.Scalars("evaluation/score"))
    assert [step for step, _ in scores] == [5120 * it for it in range(1, 7)]
    first, *_, last = (point.value for point in board.Scalars("train/score"))
    assert last > 4 * first
