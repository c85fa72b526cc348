"""What an open dashboard costs each node and the watcher, while the nodes only hold a long queue.

python -m benchmarks.watching
"""

import argparse
import subprocess
import sys
import time
import urllib.request

import psutil

import upwell
from benchmarks.training.clusters import UpwellCluster

NODES = 3
ROUNDS = 20


@upwell.remote
def echo(value):
    return value


@upwell.remote(num_cpus=0)
class Idler:
    def ping(self):
        pass


def cpu_ms_per_s(pids: list[int], each_second) -> list[float]:
    def used_s(pid: int) -> float:
        return sum(psutil.Process(pid).cpu_times()[:2])

    before = list(map(used_s, pids))
    for _ in range(ROUNDS):
        each_second()
        time.sleep(1)
    return [(used_s(pid) - earlier) * 1e3 / ROUNDS for pid, earlier in zip(pids, before, strict=True)]


def measure(cluster: UpwellCluster, queued: int) -> None:
    upwell.init(cluster.address)
    actors = [Idler.remote() for _ in range(20 * NODES)]
    upwell.get([actor.ping.remote() for actor in actors] + echo.remote_many(range(20_000)))
    never = echo.options(resources={"absent": 1}).remote(0)
    refs = echo.remote_many([never] * queued)
    time.sleep(5)  # The nodes take a snapshot of their queue.

    command = [sys.executable, "-m", "upwell", "dashboard", "--dir", cluster.dir, "--no-open"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            site, token = server.stdout.readline().split()[-1].split("#token=")
            request = urllib.request.Request(site + "api/snapshot", headers={"Authorization": f"Bearer {token}"})
            pids = [node.pid for node in cluster.nodes()] + [server.pid]
            print(f"Processor ms a second of each node, then of the watcher, with {len(refs)} tasks queued")
            for name, each_second in [
                ("unwatched", lambda: None),
                ("watched", lambda: urllib.request.urlopen(request).read()),
            ]:
                print(f"{name:10}", *(f"{ms:6.1f}" for ms in cpu_ms_per_s(pids, each_second)))
        finally:
            server.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queued", type=int, default=50_000)
    options = parser.parse_args()
    testbed = UpwellCluster(NODES, 2, "disk")
    try:
        measure(testbed, options.queued)
    finally:
        upwell.shutdown()
        testbed.close(keep_logs=False)
