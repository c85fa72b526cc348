"""Nodes as separate `upwell node` processes, each in a network namespace of its own, so that links can be cut or
slowed.
"""

from harness import *

import contextlib
from pathlib import Path

UPWELL = [sys.executable, "-m", "upwell"]
KEY = Path(DIR, "key")
KEY.touch(0o600)
KEY.write_text(os.urandom(32).hex())
os.environ.update(HOME=DIR, UPWELL_HOME=DIR, UPWELL_KEY_FILE=str(KEY))
Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # Of this namespace alone.


def sh(*command, input=None):
    subprocess.run([str(word) for word in command], input=input, text=True, check=True)


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    return result


class Node:
    def __init__(self, number, flags):
        self.id, self.ip, self.flags, self.process = f"{number:08x}", f"10.77.{number}.2", flags, None
        self.address, link, gateway = f"{self.ip}:7733", f"h{number}", f"10.77.{number}.1"
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        outside = f"link add {link} type veth peer name eth0 netns {holder.pid}\naddress add {gateway}/24 dev {link}\n"
        sh("ip", "-batch", "-", input=f"{outside}link set {link} up\n")
        inside = (
            f"link set lo up\naddress add {self.ip}/24 dev eth0\nlink set eth0 up\nroute add default via {gateway}\n"
        )
        sh(*self.enter, "ip", "-batch", "-", input=inside)

    def start(self, *flags):
        place = [
            "--id",
            self.id,
            "--machine",
            self.id,
            "--dir",
            f"{DIR}/{self.id}",
            "--listen",
            self.address,
            "--key-file",
            KEY,
        ]
        with open(f"{DIR}/{self.id}.log", "a") as log:
            command = [*self.enter, *UPWELL, "node", *map(str, [*place, *self.flags, *flags])]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self):
        root = psutil.Process(self.process.pid)
        for process in [root, *root.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        self.process.wait()
        self.process = None


class Cluster:
    def __init__(self, size, shares=None):
        shares = shares or [["--cpus", 2]] * size
        self.nodes = [Node(number, [*share, "--store-bytes", 300 << 20]) for number, share in enumerate(shares, 1)]
        self.address = ",".join(node.address for node in self.nodes)
        self.nodes[0].start()
        for node in self.nodes[1:]:
            node.start("--join", self.address)
        assert until(self.is_whole, 60)

    def command(self, *words):
        return subprocess.run(
            [*UPWELL, *words, "--address", self.address], capture_output=True, text=True, timeout=60
        ).stdout

    def is_whole(self):
        shards = json.loads(self.command("status", "--json") or "{}").get("shards", [])
        return sum(shard["ready"] and len(shard["backups"]) >= 2 for shard in shards) == len(self.nodes)

    @contextlib.contextmanager
    def cut_off(self, node):
        rules = f"ip saddr {node.ip} drop\nip daddr {node.ip} drop\n"
        sh(
            "nft",
            "-f",
            "-",
            input=f"table ip cut {{\nchain routed {{\ntype filter hook forward priority 0\n{rules}}}\n}}\n",
        )
        yield
        sh("nft", "delete", "table", "ip", "cut")
