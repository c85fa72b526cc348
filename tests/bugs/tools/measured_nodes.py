"""Nodes that are started one by one with `upwell node`, and what each of them uses."""

import glob
import itertools
import threading

import harness
from harness import *

os.environ.update(UPWELL_KEY_FILE=f"{DIR}/key", HOME=DIR)
with open(os.open(f"{DIR}/key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as _key:
    print(os.urandom(32).hex(), file=_key)
ADDRESS = ",".join(f"127.0.0.1:{7000 + number}" for number in (1, 2, 3))
NODES, _numbers, _began_s = {}, itertools.count(1), time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - _began_s:6.1f}]", *words, flush=True)


def wait_until(is_so, seconds, pause_s=0.2):
    end = time.monotonic() + seconds
    while not (found := is_so()) and time.monotonic() < end:
        time.sleep(pause_s)
    return found


class Node:
    """Node N has the custom resource `mN`."""

    def __init__(self, *flags, cpus=2, store_mb=300, cores=None, env=None):
        self.number = number = next(_numbers)
        self.id, self.endpoint, self.dir = f"{number:08x}", f"127.0.0.1:{7000 + number}", f"{DIR}/node{number}"
        self.log, self.pin, self._env = f"{self.dir}.log", dict(resources={f"m{number}": 0.001}), env or {}
        offers = [] if "--storage-only" in flags else ["--cpus", cpus, "--resources", json.dumps({f"m{number}": 100})]
        self._command = [
            *["taskset", "-c", cores] * bool(cores),
            UPWELL,
            "node",
            "--id",
            self.id,
            "--dir",
            self.dir,
            "--listen",
            self.endpoint,
            "--machine",
            f"m{number}",
            "--key-file",
            f"{DIR}/key",
            "--store-bytes",
            store_mb << 20,
            *offers,
            *flags,
        ]
        NODES[self.id] = self
        self.start(founds=number == 1)

    def start(self, founds=False):
        command = [*self._command, *(["--found"] if founds else ["--join", ADDRESS])]
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | self._env,
            )

    def family(self):
        try:
            root = psutil.Process(self.process.pid)
            return [root, *root.children(recursive=True)]
        except psutil.Error:
            return []

    def signal(self, number):
        for process in self.family():
            try:
                process.send_signal(number)
            except psutil.Error:
                pass

    def kill(self):
        self.signal(signal.SIGKILL)
        self.process.wait()

    def is_up(self):
        return self.process.poll() is None

    def near(self):
        from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

        return dict(scheduling_strategy=NodeAffinitySchedulingStrategy(self.id, soft=True))

    def cpu_s(self):
        return sum(psutil.Process(self.process.pid).cpu_times()[:2])

    def heap_mb(self):
        return next(
            (
                int(line.split()[1]) >> 10
                for line in open(f"/proc/{self.process.pid}/status")
                if line.startswith("RssAnon")
            ),
            0,
        )

    def disk_mb(self):
        return int(subprocess.run(["du", "-sm", self.dir], capture_output=True, text=True).stdout.split()[0])

    def said(self, words):
        return [line.rstrip() for line in open(self.log, errors="replace") if words in line]


def upwell(verb, *args, timeout=60):
    return subprocess.run(
        [UPWELL, verb, "--address", ADDRESS, *map(str, args)], capture_output=True, text=True, timeout=timeout
    ).stdout


def status():
    return json.loads(upwell("status", "--json") or "{}")


def listed(kind):
    return json.loads(upwell("list", kind, "--json") or "[]")


def is_whole(count):
    return sum(it["primary"] == it["home"] and len(it["backups"]) >= 2 for it in status().get("shards", [])) >= count


def cluster(count, *flags, **options):
    nodes = [Node(*flags, **options) for _ in range(count)]
    assert wait_until(lambda: is_whole(count), 90)
    ray.init(address=nodes[0].endpoint)
    return nodes
