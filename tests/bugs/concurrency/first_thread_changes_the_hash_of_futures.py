# Bug R7164: fixed.
"""WRONG answer, silent, or an ERROR; no fault. A submitted script has futures in a set and in a dict, and then
starts its first thread. Its loop round `concurrent.futures.wait` counts results more than once, and `names[future]`
raises `KeyError`. A plain actor does the same. Right: 12 results, as with `python train.py`. With `--control` the
thread is started before the futures are made.
"""

from tools.lost_actors import *

SCRIPT = """
import sys, threading, time
from concurrent.futures import FIRST_COMPLETED, wait
import upwell as ray


@ray.remote
def rollout(n):
    time.sleep(0.1 * (n % 3))
    return n


def watch():
    threading.Thread(target=time.sleep, args=(60,), daemon=True).start()


ray.init()
if sys.argv[1] == "early":
    watch()
names = {rollout.remote(n).future(): n for n in range(12)}
pending, results = set(names), []
if sys.argv[1] == "late":
    watch()
for _ in range(40):
    done, pending = wait(pending, return_when=FIRST_COMPLETED)
    results += [it.result() for it in done]
    if not pending:
        break
    time.sleep(0.02)
print(len(results), "results;", sum(it in names for it in list(names)), "futures are found in their dict")
"""


def main():
    up()
    status, output = submit(SCRIPT, "early" if CONTROL else "late")
    print(output.splitlines()[-1])
    return status or "12 results; 12 futures" not in output


run(main)
