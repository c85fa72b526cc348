# Bug R7163: fixed.
"""LOST run: an ERROR ends the job; one death. A submitted script starts some evaluations as `ref.future()`, then
starts its first thread, and reports at each step how many are done. After its node's death it ends with "its call
number N, to add, was different". Right: it goes on, as it does if the thread was started before the futures were
made (`--early`).
"""

from tools.lost_actors import *

from concurrent.futures import ThreadPoolExecutor

SCRIPT = """
import sys, threading, time
import upwell as ray


@ray.remote(num_cpus=0)
def evaluate(seconds):
    time.sleep(seconds)


def watch():
    threading.Thread(target=time.sleep, args=(200,), daemon=True).start()


ray.init(namespace="run")
board, reports = ray.get_actor("board"), []
if sys.argv[1] == "early":
    watch()
futures = [evaluate.remote(0.3 * n).future() for n in range(1, 6)]
if sys.argv[1] == "late":
    watch()
for _ in range(120):
    reports.append(sum(it.done() for it in futures))
    ray.get(board.add.remote(reports[-1]))
    time.sleep(0.04)
print("right" if ray.get(board.read.remote()) == reports else "wrong")
"""


@ray.remote(num_cpus=0)
class Board:
    def __init__(self):
        self.reports = []

    def add(self, report):
        self.reports.append(report)

    def read(self):
        return self.reports


def main():
    ray.init(address=up(), namespace="run")
    board = Board.options(name="board").remote()
    job = ThreadPoolExecutor(1).submit(submit, SCRIPT, "early" if "--early" in sys.argv else "late")
    while len(get(board.read.remote())) < 45 and not job.done():
        time.sleep(0.05)
    kill(node_of("actors" if "cript" in cli("list", "actors", "--json") else "tasks", "cript"))
    status, output = job.result()
    print(f"status {status}: {output.splitlines()[-1]}")
    return status or "right" not in output.split()


run(main)
