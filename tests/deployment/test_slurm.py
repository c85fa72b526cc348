"""`upwell slurm`, under a real Slurm with a daemon on each of five hosts."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import psutil
import pytest

from chaos.testbed.network import SUBNET
from chaos.testbed.sandbox import sh
from documents import commands
from support import PATIENCE_S, until
from upwell._commands.slurm.allocation import has_ended

FOLDER = Path("/run/slurm-test")
UPWELL = Path(sys.executable).with_name("upwell")
TESTS = str(Path(__file__).parent.parent)
MIB = 1 << 20
SETTINGS = f"""
ClusterName=test
SlurmctldHost=controller({SUBNET}.254)
SlurmUser=root
AuthInfo=socket={FOLDER}/munge.socket
StateSaveLocation={FOLDER}/state
SlurmdSpoolDir={FOLDER}/spool-%n
SlurmctldPidFile={FOLDER}/controller.pid
SlurmdPidFile={FOLDER}/%n.pid
SlurmdParameters=config_overrides
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=500
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0
NodeName=host[1-5] NodeAddr={SUBNET}.[1-5] CPUs=2 RealMemory=4000
PartitionName=steady Nodes=host[1-3] PriorityTier=2 Default=YES
PartitionName=spare Nodes=host[4-5] PriorityTier=1 GraceTime=60
PartitionName=urgent Nodes=host[4-5] PriorityTier=2
PartitionName=long Nodes=host[1-5] PriorityTier=1 PreemptMode=REQUEUE
PartitionName=patient Nodes=host[1-5] PriorityTier=1 PreemptMode=REQUEUE GraceTime=10
"""


def output(*command):
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S).stdout.strip()


@pytest.fixture(scope="module", autouse=True)
def _slurm(hosts):
    FOLDER.mkdir()
    (FOLDER / "slurm.conf").write_text(SETTINGS)
    os.environ["SLURM_CONF"] = str(FOLDER / "slurm.conf")
    socket.sethostname("controller")
    sh("mungekey", "--create", f"--keyfile={FOLDER}/munge.key")
    files = [f"--{kind}-file={FOLDER}/munge.{kind}" for kind in ("key", "pid", "seed", "log")]
    sh("munged", "--force", f"--socket={FOLDER}/munge.socket", *files)
    commands = [["slurmctld", "-D"], *(host.command("slurmd", "-D", "-N", host.name) for host in hosts)]
    daemons = [subprocess.Popen(command) for command in commands]
    until(lambda: set(output("sinfo", "--noheader", "--format=%t").split()) == {"idle"})
    yield
    for daemon in daemons:
        daemon.kill()
        daemon.wait()


@pytest.fixture
def srun(tmp_path):
    """Starts `upwell slurm` in the test's folder, with a script if given its source."""
    started = []
    (tmp_path / "scratch").mkdir()

    def start(allocation, *arguments, source=None):
        if source:
            (tmp_path / "main.py").write_text(textwrap.dedent(source))
        command = ["srun", "--unbuffered", *allocation.split(), UPWELL, "slurm", "--scratch=scratch", *arguments]
        variables = os.environ | {"PYTHONPATH": TESTS}
        started.append(subprocess.Popen(command, cwd=tmp_path, env=variables, stdout=subprocess.PIPE, text=True))
        return started[-1]

    yield start
    sh("scancel", "--user=root")
    for process in started:
        process.communicate(timeout=PATIENCE_S)


def leftovers(tmp_path):
    return [*(tmp_path / "scratch").iterdir(), *(tmp_path / "home").glob("*/*")]


def test_one_line_runs_a_script_on_what_was_allocated_and_clears_up(srun, tmp_path):
    source = """
        import json, sys, ray
        ray.init()
        print(json.dumps({node["NodeManagerHostname"]: node["Resources"] for node in ray.nodes()}))
        sys.exit(ray.get(ray.remote(lambda text: int(text)).remote(sys.argv[2])))
    """
    job = srun("--nodes 3 --cpus-per-task 1 --mem 1500M", "main.py", "--status", "7", source=source)
    machines = json.loads(job.communicate(timeout=PATIENCE_S)[0])
    assert job.returncode == 7
    sizes = {name: (has["CPU"], has["memory"] + has["object_store_memory"]) for name, has in machines.items()}
    assert sizes == dict.fromkeys(["host1", "host2", "host3"], (1, 1500 * MIB))
    assert leftovers(tmp_path) == []


def test_two_jobs_on_one_machine_get_ports_and_memory_of_their_own(srun, tmp_path):
    source = """
        import pathlib, sys, upwell
        from support import until
        [node] = upwell.nodes()
        pathlib.Path(sys.argv[1]).touch()
        until(pathlib.Path(sys.argv[2]).exists)
        print(node["NodeManagerPort"], int(node["Resources"]["memory"] + node["Resources"]["object_store_memory"]))
    """
    (tmp_path / "main.py").write_text(textwrap.dedent(source))
    jobs = [srun("--nodelist host1 --cpus-per-task 1", "main.py", *names) for names in ("ab", "ba")]
    ports, memories = zip(*(job.communicate(timeout=PATIENCE_S)[0].split() for job in jobs), strict=True)
    assert len(set(ports)) == 2 and set(memories) == {str(500 * MIB)}


def test_a_script_carries_on_when_one_of_its_nodes_is_killed(srun):
    source = """
        import os, psutil, upwell
        from support import Counter, on_node, until
        victim = upwell.nodes()[-1]["NodeID"]
        counter = Counter.options(**on_node(victim, soft=True)).remote()
        counts = [upwell.get(counter.add.remote())]
        psutil.Process(upwell.get(counter.pid.remote())).parents()[1].kill()
        counts.append(upwell.get(counter.add.remote()))
        until(lambda: all(node["Alive"] for node in upwell.nodes()))
        print(*counts, len(upwell.nodes()))
    """
    job = srun("--nodes 3 --cpus-per-task 1", "main.py", source=source)
    assert (job.communicate(timeout=PATIENCE_S)[0].split(), job.returncode) == (["1", "2", "3"], 0)


def test_preempted_machines_finish_their_tasks_and_hand_over_their_actors(srun, tmp_path, capfd):
    source = """
        import os, pathlib, upwell
        from support import Counter, attempt, on_node, until

        @upwell.remote
        def slow(folder):
            attempt(folder / "attempts")
            until((folder / "preempted").exists)

        print(os.environ["SLURM_JOB_ID"])
        until(lambda: upwell.cluster_resources()["CPU"] == 3 * 1 + 2 * 2)
        lent = [node["NodeID"] for node in upwell.nodes() if node["NodeManagerHostname"] > "host3"]
        counter = Counter.options(**on_node(lent[0], soft=True)).remote()
        upwell.get(counter.add.remote())
        upwell.get(slow.options(**on_node(lent[1], soft=True)).remote(pathlib.Path.cwd()))
        until(lambda: sum(node["Alive"] for node in upwell.nodes()) == 3)
        print(upwell.get(counter.add.remote()))
    """
    job = srun("--nodes 3 --cpus-per-task 1", "main.py", source=source)
    job_id = job.stdout.readline().strip()
    srun("--partition spare --nodes 2 --exclusive", "--join", job_id)
    until((tmp_path / "attempts").exists)
    urgent = subprocess.Popen(["srun", "--partition=urgent", "--nodes=2", "--exclusive", "true"])
    address = next((tmp_path / "home/slurm").iterdir()).read_text()
    until(lambda: output(UPWELL, "status", "--address", address).count("ready") == 3)
    (tmp_path / "preempted").touch()

    assert job.communicate(timeout=PATIENCE_S)[0].split() == ["2"]
    assert urgent.wait(PATIENCE_S) == 0
    assert (tmp_path / "attempts").read_text() == "."
    assert capfd.readouterr().err.count("it has handed everything over") == 2
    assert leftovers(tmp_path) == []


def test_a_cancelled_script_can_still_ask_its_actors_for_their_state(srun, tmp_path):
    source = """
        import os, signal, subprocess, upwell
        from support import Counter

        @upwell.remote
        def end_a_child():
            child = subprocess.Popen(["sleep", "600"])
            child.terminate()
            return child.wait()

        assert upwell.get(end_a_child.remote()) == -signal.SIGTERM
        counters = [Counter.options(max_restarts=0, scheduling_strategy="SPREAD").remote(n) for n in range(3)]
        upwell.get([counter.add.remote() for counter in counters])

        def save(*_):
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            with open("saved", "w") as file:
                print(*upwell.get([counter.add.remote() for counter in counters]), file=file)
            raise SystemExit

        signal.signal(signal.SIGTERM, save)
        print(os.environ["SLURM_JOB_ID"])
        while True:
            signal.pause()
    """
    job = srun("--nodes 3 --cpus-per-task 1", "main.py", source=source)
    sh("scancel", job.stdout.readline().strip())
    job.communicate(timeout=PATIENCE_S)
    assert (tmp_path / "saved").read_text().split() == ["2", "3", "4"]
    until(lambda: leftovers(tmp_path) == [])


def test_the_documented_lines_work_and_lent_machines_leave_with_the_script(tmp_path):
    source = """
        import os, ray
        from support import until
        print(os.environ["SLURM_JOB_ID"], flush=True)
        until(lambda: ray.cluster_resources()["CPU"] == 5 * 2)
    """
    (tmp_path / "train.py").write_text(textwrap.dedent(source))
    variables = os.environ | {"PATH": f"{UPWELL.parent}:{os.environ['PATH']}", "PYTHONPATH": TESTS}
    running, lending = commands("docs/slurm.md")
    with subprocess.Popen(running.split(), cwd=tmp_path, env=variables, stdout=subprocess.PIPE, text=True) as job:
        lending = lending.replace("JOB", job.stdout.readline())
        subprocess.run(lending.split(), env=variables, check=True, timeout=PATIENCE_S)
    assert job.returncode == 0


def test_a_job_has_ended_only_if_slurm_says_so(monkeypatch):
    job = int(output("sbatch", "--parsable", "--output=/dev/null", "--wrap", "sleep 600"))
    until(lambda: output("squeue", "--noheader", "--format=%t", f"--jobs={job}") == "R")
    with monkeypatch.context() as patch:
        patch.setenv("SQUEUE_PARTITION", "spare")
        assert not has_ended(job)
    sh("scontrol", "suspend", str(job))
    assert not has_ended(job)
    sh("scontrol", "resume", str(job))
    sh("scancel", str(job))
    until(lambda: has_ended(job))
    assert has_ended(job + 1000)  # As for one that Slurm has forgotten.


@pytest.mark.parametrize("flags", ["", "--nodes 2 --exclusive"])
def test_it_works_inside_a_batch_job(tmp_path, flags):
    (tmp_path / "main.py").write_text("import ray; print(ray.cluster_resources()['CPU'], 'cores')")
    line = f"srun {flags} {UPWELL} slurm --durability memory main.py"
    sh("sbatch", "--nodes=2", "--exclusive", f"--chdir={tmp_path}", "--output=output", "--wrap", line)
    until(lambda: not output("squeue", "--noheader"))
    assert "4.0 cores" in (tmp_path / "output").read_text()


def test_several_tasks_on_a_machine_are_refused_with_advice(srun, capfd):
    assert srun("--nodes 1 --ntasks 2", "main.py").wait(PATIENCE_S) == 1
    assert "--ntasks-per-node 1" in capfd.readouterr().err


def test_a_signal_by_scancel_reaches_the_script_once_and_spares_its_actors(srun):
    source = """
        import os, signal, upwell
        from support import Counter, until

        counters = [Counter.options(max_restarts=0, scheduling_strategy="SPREAD").remote() for _ in range(3)]
        upwell.get([counter.add.remote() for counter in counters])
        heard = []
        for each in signal.SIGHUP, signal.SIGINT, signal.SIGALRM:
            signal.signal(each, lambda number, _: heard.append(number))
        for count in range(3):
            print(os.environ["SLURM_JOB_ID"], flush=True)
            until(lambda: len(heard) > count)
        print(*upwell.get([counter.add.remote() for counter in counters]), *heard)
    """
    job = srun("--nodes 3 --cpus-per-task 1", "main.py", source=source)
    for name in "HUP", "INT", "ALRM":
        sh("scancel", f"--signal={name}", job.stdout.readline().strip())
    assert (job.communicate(timeout=PATIENCE_S)[0].split(), job.returncode) == (["2", "2", "2", "1", "2", "14"], 0)


@pytest.mark.timeout(600)
def test_a_job_is_requeued_at_a_preemption_and_at_its_time_limit_and_goes_on_elsewhere(tmp_path):
    source = """
        import os, time, ray
        from support import Counter

        counters = [Counter.options(scheduling_strategy="SPREAD").remote() for _ in range(3)]
        while not os.path.exists("gate"):
            counts = ray.get([counter.add.remote() for counter in counters])
            with open("counts", "a") as file:
                print(*counts, *sorted(it["NodeManagerHostname"] for it in ray.nodes() if it["Alive"]), file=file)
            time.sleep(0.1)
        print("ended")
    """
    (tmp_path / "main.py").write_text(textwrap.dedent(source))
    (counts := tmp_path / "counts").touch()
    line = f"PYTHONPATH={TESTS} srun {UPWELL} slurm --resume run --network {SUBNET}.0/24 main.py"
    flags = "--requeue --partition=long --nodes=2-3 --exclusive --time=10 --output=output"
    job = output("sbatch", "--parsable", *flags.split(), f"--chdir={tmp_path}", "--wrap", line)

    def go_on(minutes):
        """Slurm would have a requeued job wait for two minutes."""
        until(lambda: output("squeue", "--noheader", "--format=%t", f"--jobs={job}") == "PD")
        sh("scontrol", "update", f"JobId={job}", "StartTime=now", f"TimeLimit={minutes}")

    try:
        until(lambda: "host1 host2 host3" in counts.read_text())
        sh("sbatch", "--nodelist=host[1-3]", "--exclusive", "--output=/dev/null", "--wrap", "sleep 600")
        go_on(minutes=1)
        until(lambda: "host4 host5" in counts.read_text())
        go_on(minutes=10)
        before = counts.read_text()
        until(lambda: counts.read_text().count("\n") > before.count("\n") + 5)
        (tmp_path / "gate").touch()
        until(lambda: not output("squeue", "--noheader", f"--jobs={job}"))
        assert all(it in output("scontrol", "show", "job", job) for it in ("Restarts=2", "JobState=COMPLETED"))
    finally:
        sh("scancel", "--user=root")
        until(lambda: not output("squeue", "--noheader"))
    rows = [line.split()[:3] for line in counts.read_text().splitlines()]
    assert rows == [[str(number)] * 3 for number in range(1, len(rows) + 1)]
    assert (tmp_path / "run/output.log").read_text().splitlines()[-1] == "ended"


@pytest.mark.timeout(1200)
def test_ppo_learns_each_sample_once_through_every_kind_of_end_of_an_allocation(tmp_path):
    import torch

    project = shutil.copytree(Path(TESTS).parent / "examples/ppo", tmp_path / "ppo")
    logging = "        for name, value in figures.items():"
    gate = "        while not os.path.exists(f'gate-{update // 6}'):\n            time.sleep(0.1)\n"
    (project / "train.py").write_text((project / "train.py").read_text().replace(logging, gate + logging))
    sizes = "--env InvertedPendulum-v5 --updates 40 --simulators 2 --envs 16 --horizon 32 --evaluate-every 5"
    line = f"srun {UPWELL} slurm --resume run --network {SUBNET}.0/24 ppo/train.py --out {tmp_path}/out {sizes}"
    scratch = f"export TMPDIR={tmp_path}/local/$SLURM_JOB_ID-$SLURM_RESTART_COUNT; rm -rf local; mkdir -p $TMPDIR"
    flags = (
        f"--parsable --requeue --partition=long --nodes=2-3 --exclusive --time=20 --output=output --chdir={tmp_path}"
    )

    def submit():
        return output("sbatch", *flags.split(), "--wrap", f"{scratch}; {line}")

    def state():
        return output("squeue", "--noheader", "--format=%t", f"--jobs={job}")

    def go_on(*changes):
        until(lambda: state() == "PD")
        sh("scancel", "--partition=steady")
        time.sleep(2)  # Slurm refuses a job that begins again in the second in which it was ended.
        sh("scontrol", "update", f"JobId={job}", "StartTime=now", *changes)

    def reach(stage):
        """Its end then strikes while it is at work."""
        (tmp_path / f"gate-{stage}").touch()
        while f"update {6 * stage + 2}:" not in (before := shown()):
            until(lambda: shown() != before)

    def shown():
        return (tmp_path / "output").read_text()

    def preempt():
        sh("sbatch", "--nodelist=host[1-3]", "--exclusive", "--output=/dev/null", "--wrap", "sleep 600")

    (tmp_path / "output").touch()
    job = submit()
    try:
        reach(0)
        preempt()
        go_on("Partition=patient")
        reach(1)
        preempt()
        go_on()
        reach(2)
        sh("scancel", "--signal=USR1", job)
        go_on("TimeLimit=1")
        reach(3)
        go_on("TimeLimit=20")
        reach(4)
        sh("scancel", job)
        until(lambda: not state())
        job = submit()
        reach(5)
        steps = [it for it in psutil.process_iter(["cmdline"]) if f"[{job}.0]" in " ".join(it.info["cmdline"])]
        for process in [each for step in steps for each in step.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        until(lambda: not state())
        job = submit()
        reach(6)
        until(lambda: not state())
        assert "JobState=COMPLETED" in output("scontrol", "show", "job", job)
    finally:
        print(shown())
        sh("scancel", "--user=root")
        until(lambda: not output("squeue", "--noheader"))
    kept = (tmp_path / "run/output.log").read_text()
    assert re.findall(r"^update (\d+)", kept, re.MULTILINE) == [str(it) for it in range(1, 41)]
    learnt = torch.load(tmp_path / "out/checkpoint-000040.pt")["learnt"]
    by_simulator = [[fragment for number, fragment in learnt if number == it] for it in range(2)]
    assert len(learnt) == 80 and all(its == list(range(1, len(its) + 1)) for its in by_simulator)
