"""Runs programs that use Ray's libraries as a user would, inside the harness's namespaces."""

import textwrap
from pathlib import Path

import harness
from harness import *

UPWELL = os.path.join(os.path.dirname(sys.executable), "upwell")
WORK = Path(tempfile.mkdtemp(prefix="work", dir="/var/tmp"))
(WORK / "tmp").mkdir()
_installed = Path(ray.__file__).parents[2] / "build" / "ray"
_folders = [*map(str, sorted(_installed.glob("2.*"))[-1:] + [_installed / "common"]), os.environ.get("PYTHONPATH", "")]
os.environ.update(
    UPWELL_HOME=str(WORK / "home"),
    TMPDIR=str(WORK / "tmp"),
    HOME=str(WORK),
    WORK=str(WORK),
    OMP_NUM_THREADS="1",
    PYTHONPATH=os.pathsep.join(_folders),
)
os.chdir(WORK)


def launch(verb, text, *args):
    """`upwell run` or `upwell submit --wait` on the case's cluster."""
    name = f"program{len(list(WORK.glob('program*.py')))}"
    (WORK / f"{name}.py").write_text(textwrap.dedent(text))
    flags = ["--dir", DIR, "--wait"] if verb == "submit" else []
    log = open(WORK / f"{name}.log", "w")
    job = subprocess.Popen(
        [UPWELL, verb, *flags, f"{name}.py", *map(str, args)], stdin=subprocess.DEVNULL, stdout=log, stderr=log
    )
    job.log = WORK / f"{name}.log"
    return job


def cluster(*args):
    os.environ["UPWELL_ADDRESS"] = address = up(*args)
    return address


def finish(job, timeout=90):
    """Its status, or "hung". The end of its output is shown unless that is 0."""
    try:
        status = job.wait(timeout)
    except subprocess.TimeoutExpired:
        status = "hung"
        print(cli("list", "actors"), cli("list", "tasks"))
    if status or "-v" in sys.argv:
        print(job.log.read_text(errors="replace")[-4000:])
    return status


def until(condition, timeout=90, job=None):
    deadline = time.monotonic() + timeout
    while not (value := condition()) and time.monotonic() < deadline and not (job and job.poll() is not None):
        time.sleep(0.02)
    assert value or not job, finish(job, 0)
    return value


def lines(name):
    return (WORK / name).read_text().splitlines() if (WORK / name).exists() else []


def signal_machine(node, number):
    root = psutil.Process(harness._pids[node])
    for process in [] if CONTROL else [root, *root.children(recursive=True)]:
        try:
            process.send_signal(number)
        except psutil.NoSuchProcess:
            pass


def drain(node):
    if not CONTROL:
        os.kill(harness._pids[node], signal.SIGTERM)


def run(main):
    def cleared():
        try:
            return main()
        finally:
            harness._kill_all(
                p for p in psutil.Process(1).children(recursive=True) if p.pid != os.getpid()
            )  # only this namespace's
            shutil.rmtree(WORK, ignore_errors=True)

    harness.run(cleared)
