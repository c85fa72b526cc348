"""Four machines, each with its own disk at OWN, which outlasts its node. Only 2 and 3 have the resource `lab`."""

from harness import *
from pathlib import Path
import harness

OWN, SHARED = f"{DIR}/own", f"{DIR}/shared"
_UP, _ADDRESS = f"{os.path.dirname(sys.executable)}/upwell", ",".join(f"127.0.0.1:780{n}" for n in "1234")
os.environ.update(UPWELL_KEY_FILE=f"{DIR}/key", HOME=DIR)
_nodes = {}


def boot(n):
    os.makedirs(f"{DIR}/disk{n}", exist_ok=True)
    flags = [
        f"--dir={DIR}/{n}",
        f"--listen=127.0.0.1:780{n}",
        f"--machine={n}",
        f"--id={n:08}",
        "--cpus=2",
        f"--key-file={DIR}/key",
    ]
    flags += [f"--join={_ADDRESS}"] * (n > 1) + ['--resources={"lab": 1}'] * (n in (2, 3))
    _nodes[n] = subprocess.Popen(
        ["unshare", "-m", "sh", "-c", f'mount --bind {DIR}/disk{n} {OWN} && exec "$@"', "sh", _UP, "node", *flags],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def until(test, step=0.1):
    deadline = time.monotonic() + 60
    while not (found := test()):
        assert time.monotonic() < deadline
        time.sleep(step)
    return found


def ask(*words):
    return subprocess.run([_UP, *words, "--address", _ADDRESS], capture_output=True, text=True).stdout


def ready():
    until(lambda: ask("status").count("ready") >= 4)


def machines():
    os.mkdir(OWN), os.makedirs(SHARED, exist_ok=True), boot(1)
    until(Path(DIR, "key").exists)
    boot(2), boot(3), boot(4), ready()
    ray.init(_ADDRESS)


def holder(name):
    """The machine that has this on its disk."""
    return until(lambda: [n for n in (2, 3) if os.path.exists(f"{DIR}/disk{n}/{name}")])[0]


def kill_machine(n, when=lambda: True):
    root = psutil.Process(_nodes[n].pid)
    processes = [root, *root.children(recursive=True)]
    if not CONTROL:
        until(when, 0.001)
        harness._kill_all(processes)
        _nodes[n].wait()
