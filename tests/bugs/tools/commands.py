"""Runs the `upwell` command as a user would, with a home, a temporary folder and a working folder that belong
to the case."""

import textwrap
from pathlib import Path

import harness
from harness import *

WORK = Path(new_scratch())
(WORK / "tmp").mkdir()
os.environ.update(UPWELL_HOME=str(WORK / "home"), TMPDIR=str(WORK / "tmp"))
os.environ.pop("PYTHONUNBUFFERED", None)
os.chdir(WORK)


def script(name, text):
    (WORK / name).write_text(textwrap.dedent(text))
    return name


def launch(*command, **options):
    """Its output goes to files, since a pipe stays open for as long as any child has it."""
    out, err = tempfile.TemporaryFile("w+"), tempfile.TemporaryFile("w+")
    process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=err, **options)
    process.files = out, err
    return process


def finish(process, timeout=60):
    """Its status, or "hung", and what it printed to each stream."""
    try:
        status = process.wait(timeout)
    except subprocess.TimeoutExpired:
        process.kill()
        status = "hung"
    return status, *(os.pread(file.fileno(), 1 << 30, 0).decode(errors="replace") for file in process.files)


def command(*words, timeout=60, **options):
    return finish(launch(UPWELL, *words, **options), timeout)


def lines(name):
    return (WORK / name).read_text().splitlines() if (WORK / name).exists() else []


def srun_task(rank, machines, *words, **others):
    """What `srun --nodes MACHINES upwell slurm WORDS` starts on one machine."""
    given = dict(
        JOB_ID=7,
        STEP_ID=0,
        STEP_NUM_NODES=machines,
        STEP_NUM_TASKS=machines,
        PROCID=rank,
        MEM_PER_NODE=2000,
        CPUS_ON_NODE=2,
    )
    variables = {f"SLURM_{name}": str(value) for name, value in (given | others).items()}
    variables["SLURMD_NODENAME"] = f"host-{rank}"
    return launch(UPWELL, "slurm", *words, env=os.environ | variables)
