"""Nodes that are started one by one with `upwell node`, as on real machines. Each has an address of its own on
loopback.
"""

import contextlib

from harness import *
import harness

os.environ.update(UPWELL_KEY_FILE=f"{DIR}/key", HOME=DIR)
with open(os.open(f"{DIR}/key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as _key:
    print(os.urandom(32).hex(), file=_key)
ADDRESS = ",".join(f"127.0.1.{number}:7733" for number in (1, 2, 3))


class Node:
    def __init__(self, number, *flags, cpus=2, **options):
        self.id, self.ip, self.dir, self.log = (
            f"{number:08x}",
            f"127.0.1.{number}",
            f"{DIR}/node{number}",
            f"{DIR}/node{number}.log",
        )
        self._flags = [
            "--id",
            self.id,
            "--dir",
            self.dir,
            "--listen",
            f"{self.ip}:7733",
            "--machine",
            f"m{number}",
            "--cpus",
            cpus,
            "--key-file",
            f"{DIR}/key",
            "--store-bytes",
            300_000_000,
            *flags,
        ]
        self.start(founds=number == 1, **options)

    def start(self, founds=False, **options):
        """Each start is a boot, with an empty /dev/shm and a boot ID of its own."""
        boot = (
            "mount -t tmpfs tmpfs /dev/shm; cat /proc/sys/kernel/random/uuid > /dev/shm/id; "
            "mount --bind /dev/shm/id /proc/sys/kernel/random/boot_id"
        )
        command = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'{boot}; exec "$@"',
            "sh",
            UPWELL,
            "node",
            *self._flags,
            *(["--found"] if founds else ["--join", ADDRESS]),
        ]
        self.process = subprocess.Popen(
            list(map(str, command)),
            stdout=open(self.log, "a"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
            **options,
        )

    def kill(self):
        root = psutil.Process(self.process.pid)
        harness._kill_all([root, *root.children(recursive=True)])
        self.process.wait()

    def said(self, words):
        return [line.rstrip() for line in open(self.log, errors="replace") if words in line]


def upwell(verb, *args):
    return subprocess.run(
        [UPWELL, verb, "--address", ADDRESS, *map(str, args)], capture_output=True, text=True, timeout=60
    ).stdout


def wait_until(is_so, seconds):
    end = time.monotonic() + seconds
    while not (found := is_so()) and time.monotonic() < end:
        time.sleep(0.2)
    return found


def is_whole(count):
    status = json.loads(upwell("status", "--json") or "{}")
    whole = [it for it in status.get("shards", []) if it["primary"] == it["home"] and len(it["backups"]) >= 2]
    return len(whole) == count


def cluster(count, *flags, **options):
    nodes = [Node(number + 1, *flags, **options) for number in range(count)]
    assert wait_until(lambda: is_whole(count), 60)
    return nodes
