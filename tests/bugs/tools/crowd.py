"""A crowd of real nodes on one machine, kept from overloading it: six cores, low priority, and a watchdog."""

import ctypes
import threading

import harness
from harness import *

PR_CAPBSET_DROP, CAP_SYS_NICE = 24, 23
LEAST_MEMORY, LONGEST_S = 30e9, 170
CORES = sorted(os.sched_getaffinity(0))[-6:]


def confine():
    """The last of the six cores is kept for the first node. No node may raise its own priority, as when a
    plain user runs it."""
    os.sched_setaffinity(0, CORES[:-1])
    os.nice(5)
    ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_NICE, 0, 0, 0)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "none", DIR], check=True)
    os.environ.update(UPWELL_KEY_FILE=f"{DIR}/key", UPWELL_HOME=f"{DIR}/home")
    threading.Thread(target=_watchdog, daemon=True).start()


def _watchdog():
    end = time.monotonic() + LONGEST_S
    while psutil.virtual_memory().available > LEAST_MEMORY and time.monotonic() < end:
        time.sleep(0.2)
    print("the watchdog has ended the case: under 30 GB of memory are left, or it took too long")
    os._exit(2)  # The namespace ends with this process, and takes every node with it.


class Crowd:
    """Nodes 1 to `count`. Node 1 founds the cluster, and so leads it. Only those in `working` run tasks."""

    def __init__(self, count, working):
        self.nodes, self.address = {}, "127.0.0.1:10001"
        for number in range(1, count + 1):
            flags = ["--cpus=1"] if number in working else ["--storage-only"]
            flags += ["--copies=4"] if number == 1 else [f"--join={self.address}"]
            with open(f"{DIR}/{number:08x}.log", "w") as log:
                self.nodes[f"{number:08x}"] = psutil.Popen(
                    [
                        UPWELL,
                        "node",
                        f"--dir={DIR}/{number}",
                        f"--id={number:08x}",
                        f"--listen=127.0.0.1:{10000 + number}",
                        f"--machine=m{number}",
                        f"--key-file={DIR}/key",
                        "--store-bytes=50000000",
                        *flags,
                    ],
                    stdout=log,
                    stderr=log,
                )
            time.sleep(1.5 if number == 1 else 0.11)  # so that few start at once

    def status(self):
        """As the second node sees it."""
        command = [UPWELL, "status", "--json", "--address=127.0.0.1:10002"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=30).stdout)

    def wait_until_whole(self):
        while sum(len(shard["backups"]) == 3 for shard in self.status()["shards"]) < len(self.nodes):
            time.sleep(1)

    def victims(self, count, preferred):
        """Nodes without a role, no two of which keep copies of one shard."""
        status, chosen = self.status(), set()
        copysets = [{shard["primary"], *shard["backups"]} for shard in status["shards"]]
        plain = [node["id"] for node in status["nodes"] if not node["roles"]]
        for node in sorted(plain, key=lambda node: node not in preferred):
            if len(chosen) < count and not any(node in copies and copies & chosen for copies in copysets):
                chosen.add(node)
        return chosen

    def down(self):
        return {node["id"] for node in self.status()["nodes"] if not node["alive"]}


def waiting_connections():
    """The longest queue of any listening socket."""
    rows = subprocess.run(["ss", "-Hltn"], stdout=subprocess.PIPE, text=True).stdout.splitlines()
    return max(int(row.split()[1]) for row in rows)


def starve(node, rivals):
    """Gives the node a core that some busy loops of higher priority also want, as on a machine that is full."""
    for _ in range(rivals):
        psutil.Popen(["sh", "-c", "while :; do :; done"]).cpu_affinity(CORES[-1:])
    for thread in node.threads():
        os.sched_setaffinity(thread.id, CORES[-1:])
        os.setpriority(os.PRIO_PROCESS, thread.id, 19)


def run(main):
    def confined():
        confine()
        try:
            return main()
        finally:
            subprocess.run(["umount", "--lazy", DIR])

    harness.run(confined)
