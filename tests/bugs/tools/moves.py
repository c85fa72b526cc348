"""Four machines, each with its own disk at OWN, which outlasts its node.

The script is on the first. Only 2 and 3 have the resource `lab`."""

from harness import *
from pathlib import Path
import contextlib
import harness
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

OWN, SHARED = f"{DIR}/own", f"{DIR}/shared"
HOST = os.environ.get("CASE_HOST", "127.0.0.1")  # Always inside the harness's private network.
UPWELL, ADDRESS = f"{os.path.dirname(sys.executable)}/upwell", ",".join(f"{HOST}:780{n}" for n in "1234")
os.environ.update(UPWELL_KEY_FILE=f"{DIR}/key", HOME=DIR, OMP_NUM_THREADS="1")
nodes, prefixes, flags = {}, {}, {}
resources = {n: {"lab": 1000} for n in (2, 3)}


def boot(n):
    os.makedirs(f"{DIR}/disk{n}", exist_ok=True)
    words = [
        f"--dir={DIR}/{n}",
        f"--listen={HOST}:780{n}",
        f"--machine={n}",
        f"--id={n:08}",
        "--cpus=2",
        f"--key-file={DIR}/key",
    ]
    words += [f"--join={ADDRESS}"] * (n > 1) + flags.get(n, [])
    words += [f"--resources={json.dumps(resources[n])}"] if n in resources else []
    command = [
        "unshare",
        "-m",
        "sh",
        "-c",
        f'mount --bind {DIR}/disk{n} {OWN} && exec "$@"',
        "sh",
        *prefixes.get(n, ()),
        UPWELL,
        "node",
        *words,
    ]
    nodes[n] = subprocess.Popen(command, stdout=open(f"{DIR}/{n}.log", "a"), stderr=subprocess.STDOUT)


def until(test, seconds=60):
    deadline = time.monotonic() + seconds
    while not (found := test()):
        assert time.monotonic() < deadline, "the case could not be set up"
        time.sleep(0.05)
    return found


def ask(*words):
    return subprocess.run(
        [UPWELL, words[0], "--address", ADDRESS, *words[1:]], stdout=-1, stderr=subprocess.STDOUT, text=True, timeout=60
    ).stdout


def ready(count=4):
    until(lambda: sum(it["state"] == "ready" for it in json.loads(ask("status", "--json"))["nodes"]) >= count)


def machines(count=4):
    os.makedirs(OWN, exist_ok=True), os.makedirs(SHARED, exist_ok=True), boot(1)
    until(lambda: "Address" in Path(DIR, "1.log").read_text())
    for n in range(2, count + 1):
        boot(n)
    ready(count)
    ray.init(f"{HOST}:7801", namespace="case")


def on(n):
    """Options that begin there. What begins on 2 or 3 is recovered on the other."""
    return dict(
        scheduling_strategy=NodeAffinitySchedulingStrategy(f"{n:08}", soft=True),
        resources={"lab": 1} if n in (2, 3) else {},
        num_cpus=0,
    )


def family(n):
    root = psutil.Process(nodes[n].pid)
    return [root, *root.children(recursive=True)]


def kill_machine(n, always=False):
    if always or not CONTROL:
        harness._kill_all(family(n))
        nodes[n].wait()


def outcome(ref, seconds=40):
    try:
        return get(ref, seconds)
    except Exception as error:
        error = getattr(error, "cause", None) or error
        return f"{type(error).__name__}: {' '.join(str(error).split())[-300:]}"
