"""Nodes that are started one by one on the loopback address, and what they cost."""

import contextlib
import itertools
import threading
from pathlib import Path

from harness import *

os.makedirs(f"{DIR}/home")
os.environ.update(HOME=f"{DIR}/home", UPWELL_KEY_FILE=f"{DIR}/cluster.key")
with open(os.open(f"{DIR}/cluster.key", os.O_CREAT | os.O_WRONLY, 0o600), "w") as _key:
    _key.write(os.urandom(32).hex())
_numbers = itertools.count(1)


class Node:
    """The first founds the cluster. Node N has the custom resource `mN`."""

    def __init__(self, *flags):
        self.number, self.flags = next(_numbers), flags
        self.id, self.endpoint = f"{self.number:08x}", f"127.0.0.1:{7000 + self.number}"
        self.log, self.pin = Path(f"{DIR}/node{self.number}.log"), dict(resources={f"m{self.number}": 0.001})
        self.start()

    def start(self):
        command = [
            UPWELL,
            "node",
            "--listen",
            self.endpoint,
            "--machine",
            f"m{self.number}",
            "--dir",
            f"{DIR}/node{self.number}",
            "--id",
            self.id,
            "--key-file",
            f"{DIR}/cluster.key",
            "--resources",
            json.dumps({f"m{self.number}": 100}),
            *["--join", "127.0.0.1:7001"] * (self.number > 1),
            *map(str, self.flags),
        ]
        with open(self.log, "w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def joined(self):
        assert until(lambda: "this node has joined" in self.log.read_text(), 60), self.log.read_text()
        return self

    def kill(self):
        root = psutil.Process(self.process.pid)
        for process in [root, *root.children(recursive=True)]:
            if process.is_running():
                process.kill()

    def cpu_s(self):
        return sum(psutil.Process(self.process.pid).cpu_times()[:2])


def status():
    return json.loads(
        subprocess.run(
            [UPWELL, "status", "--json", "--address", "127.0.0.1:7001"], capture_output=True, timeout=60
        ).stdout
    )


def homes():
    """The nodes that have actors."""
    command = [UPWELL, "list", "actors", "--json", "--address", "127.0.0.1:7001"]
    return {row["node"] for row in json.loads(subprocess.check_output(command))}


def form(count, *flags):
    nodes = [Node(*flags).joined() for _ in range(count)]
    assert until(lambda: all(len(shard["backups"]) >= min(2, count - 1) for shard in status()["shards"]), 60)
    ray.init(address=nodes[0].endpoint)
    return nodes


def cost_s(nodes, work):
    """The CPU seconds that the nodes' own processes spend on it."""
    before_s = sum(node.cpu_s() for node in nodes)
    work()
    return sum(node.cpu_s() for node in nodes) - before_s


def starve(node, share, period_s=0.4):
    """From now on the node and its workers run for only this share of the time."""

    def throttle():
        root = psutil.Process(node.process.pid)
        while True:
            family = [root, *root.children(recursive=True)]
            for number, length_s in (signal.SIGSTOP, period_s * (1 - share)), (signal.SIGCONT, period_s * share):
                for process in family:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.send_signal(number)
                time.sleep(length_s)

    threading.Thread(target=throttle, daemon=True).start()
