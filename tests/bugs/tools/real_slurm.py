"""A real Slurm with one host, inside the case's namespace. It needs slurmctld, slurmd and munge, as tests/deployment
does.
"""

import contextlib
import socket

from tools.operators_cluster import *

FOLDER, HOST = Path("/tmp/slurm"), socket.gethostname().partition(".")[0]
SETTINGS = f"""
ClusterName=test
SlurmctldHost={HOST}(10.9.0.1)
SlurmUser=root
AuthInfo=socket={FOLDER}/munge.socket
StateSaveLocation={FOLDER}/state
SlurmdSpoolDir={FOLDER}/spool
SlurmctldPidFile={FOLDER}/controller.pid
SlurmdPidFile={FOLDER}/host.pid
SlurmdParameters=config_overrides
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=1000
SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0
NodeName={HOST} NodeAddr=10.9.0.1 CPUs=4 RealMemory=4000
PartitionName=all Nodes={HOST} Default=YES
"""


def start_slurm():
    os.environ.update(SLURM_CONF=str(FOLDER / "slurm.conf"), PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
    FOLDER.mkdir()
    (FOLDER / "slurm.conf").write_text(SETTINGS)
    files = " ".join(f"--{kind}-file={FOLDER}/munge.{kind}" for kind in ("key", "pid", "seed", "log"))
    for line in (
        "mount -t tmpfs run /run",
        "ip link add here type veth peer name there",
        "ip addr add 10.9.0.1/24 dev here",
        "ip link set here up",
        "ip link set there up",
        f"mungekey --create --keyfile={FOLDER}/munge.key",
        f"munged --force --socket={FOLDER}/munge.socket {files}",
    ):
        subprocess.run(line.split(), check=True, capture_output=True)
    daemons = [launch(name, "-D") for name in ("slurmctld", "slurmd")]
    assert until(lambda: finish(launch("sinfo", "--noheader", "--format=%t"))[1] == "idle"), [
        it.output() for it in daemons
    ]


def allocation(*words):
    return launch("srun", "--unbuffered", "--nodes=1", "--cpus-per-task=4", UPWELL, "slurm", "--network=here", *words)


def cancel():
    """Slurm then sends SIGTERM to each process of the step."""
    subprocess.run(["scancel", "--user=root"], check=True)


def kill_outright():
    """As if the machine had failed."""
    for step in (it for it in psutil.process_iter() if it.name() == "slurmstepd"):
        for number in signal.SIGSTOP, signal.SIGKILL:
            for process in step.children(recursive=True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(number)


def step_reached(process):
    return max((int(line.split()[1]) for line in process.output().splitlines() if line.startswith("step ")), default=-1)


def without_logs(text):
    return "\n".join(line[:300] for line in text.splitlines() if " INFO " not in line and " WARN " not in line)


def run_through(script, ends, end=cancel):
    """Ends so many allocations, each two steps further on. Returns whether the run has ended badly, or too soon."""
    start_slurm()
    write("train.py", script)
    step = 0
    for number in range(ends + 1):
        process = allocation("--resume", WORK / "run", "train.py")
        if number == ends:
            Path("last").touch()
        assert until(
            lambda: process.poll() is not None or (number < ends and step_reached(process) >= step + 2), 100
        ), process.output()
        if process.poll() is not None:
            break
        time.sleep(0.1)
        step = step_reached(process)
        end()
        print(f"allocation {number} was ended after step {step}, with status {finish(process)[0]}")
    print(without_logs(process.output())[-600:])
    has_finished = "finished" in process.output()
    print(
        f"allocation {number}: status {process.poll()}, finished: {has_finished}, left "
        f"in the folder: {sorted(os.listdir(WORK / 'run'))}"
    )
    return process.poll() != 0 or not has_finished
