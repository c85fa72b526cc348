"""Submits a script, and kills its workers."""

from pathlib import Path

from tools.draws import native_key
from harness import *
from harness import _kill_all, _pids
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

UPWELL = os.path.join(os.path.dirname(sys.executable), "upwell")


def until(condition, seconds=40):
    end = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < end, "the case could not be set up"
        time.sleep(0.02)
    return result


def elsewhere():
    """Asks for a node that is not the driver's, for as long as that lives."""
    own = ray.get_runtime_context().get_node_id()
    return NodeAffinitySchedulingStrategy(next(node for node in _pids if node != own), soft=True)


def kill_workers():
    if not CONTROL:
        _kill_all(
            [worker for pid in _pids.values() for it in psutil.Process(pid).children() for worker in it.children()]
        )


def lines_of(path):
    return Path(path).read_text().splitlines() if os.path.exists(path) else []


def submit(source, *arguments):
    Path(DIR, "job.py").write_text(source)
    return cli("submit", f"{DIR}/job.py", *arguments).strip()


def node_of_script():
    return node_of("actors", "Script")


def outcome_of(job):
    """Its status and its output. Its errors and warnings are shown."""
    done = subprocess.run([UPWELL, "wait", "--dir", DIR, job], capture_output=True, text=True, timeout=90)
    print(f"the job ended with {done.returncode}, and said {done.stderr[-400:]!r}")
    return done.returncode, done.stdout
