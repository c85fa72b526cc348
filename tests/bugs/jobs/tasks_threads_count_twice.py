# Bug O7076: fixed.
"""A job's task prints and counts from a thread pool, and its node dies. The lines and the counts so far come twice.
Takes: one ordinary fault. Seen: 40 episodes in two threads, and a kill after about 20. The counter ends near 60, and
`upwell logs` has as many lines. Right: 40 of each, as when the task does the same in its own thread.
"""

from tools.job_listings import *

SCRIPT = """
import time, upwell
from concurrent.futures import ThreadPoolExecutor
from upwell.util.metrics import Counter

def episode(number):
    time.sleep(0.4)
    print(f"episode {number}\\n", end="")
    Counter("episodes").inc()

@upwell.remote
def evaluate():
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(episode, range(40)))

upwell.get(evaluate.remote())
"""


def main():
    up(3, 2)
    submit("train", SCRIPT)
    until(lambda: "episode 16" in logs("train"))
    kill(node_of("tasks", "evaluate"))
    waited = command("wait", "train")
    time.sleep(3)
    lines, count = [line for line in logs("train") if line.startswith("episode")], counter("episodes")
    print(
        f"status {waited.returncode} {waited.stderr!r}. Of 40 episodes, `logs` has "
        f"{len(lines)} lines, and the counter {count:.0f}"
    )
    return (len(lines), count) != (40, 40)


run(main)
