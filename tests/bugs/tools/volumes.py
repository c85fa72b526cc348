"""Four machines, each with its own volume at LOCAL. The script is on the first. Work that has `on(2)` can be
recovered only on 3.
"""

import mmap
from pathlib import Path

import harness
from harness import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

DATA, MACHINES, TABLE_BYTES = Path(DIR, "data"), (1, 2, 3, 4), 24 << 20
LOCAL = DATA / "local"
os.environ.update(
    UPWELL_KEY_FILE=f"{DIR}/key", HOME=DIR, OMP_NUM_THREADS="1", PATH=os.environ["PATH"] + ":/usr/sbin:/sbin"
)
nodes = {}


def until(test, seconds=60):
    deadline = time.monotonic() + seconds
    while not test():
        assert time.monotonic() < deadline, "the case could not be set up"
        time.sleep(0.1)


def ready():
    done = subprocess.run(
        [UPWELL, "status", "--json", "--address", "127.0.0.1:7910"], capture_output=True, text=True, timeout=60
    )
    return sum(node["state"] == "ready" for node in json.loads(done.stdout or "{}").get("nodes", []))


def machines(mounts):
    """`mounts(n)` is the shell line that gives machine n its volume."""
    LOCAL.mkdir(parents=True)
    for n in MACHINES:
        flags = (
            f"--dir={DIR}/{n} --listen=127.0.0.1:79{n}0 --machine={n} --id={n:08} --cpus=2 --key-file={DIR}/key".split()
        )
        flags += (
            ["--store-bytes=200000000"]
            + ["--join=127.0.0.1:7910"] * (n > 1)
            + ['--resources={"lab": 100}'] * (n in (2, 3))
        )
        command = ["unshare", "-m", "sh", "-c", mounts(n) + ' && exec "$@"', "sh", UPWELL, "node", *flags]
        nodes[n] = subprocess.Popen(command, stdout=open(f"{DIR}/{n}.log", "a"), stderr=subprocess.STDOUT)
        until(lambda: ready() == n)
    ray.init("127.0.0.1:7910")


def on(n):
    return dict(
        scheduling_strategy=NodeAffinitySchedulingStrategy(f"{n:08}", soft=True), num_cpus=0, resources={"lab": 1}
    )


def kill_machine(n):
    """Under the control too."""
    root = psutil.Process(nodes[n].pid)
    harness._kill_all([root, *root.children(recursive=True)])


def seen_by(n, name):
    """That machine's file, from outside."""
    return Path(f"/proc/{nodes[n].pid}/root{LOCAL}/{name}")


def new_table(path):
    class Table:
        def __init__(self):
            with open(path, "w+b") as file:
                file.truncate(TABLE_BYTES)
                self.memory = mmap.mmap(file.fileno(), 0)

        def store(self, index, value):
            self.memory[index] = value
            self.memory.flush()

        def look(self):
            with open(path, "rb") as file:
                return {"map": list(self.memory[:4]), "file": list(file.read(4))}

    return ray.remote(Table).options(**on(2)).remote()
