# Bug K1: fixed.
"""A long task keeps a progress file open, and writes over its first line. That write makes its own savepoint unfit
for every node, so after one node's death it waits for ever. It should finish."""

from harness import *
from tools.checkpoints import *


@ray.remote
def train(path):
    with open(path, "w") as progress:
        print("training ", file=progress, flush=True)
        end = time.process_time() + 13
        while time.process_time() < end:
            sum(range(300_000))
        progress.seek(0)
        print("uploading", file=progress, flush=True)
        time.sleep(3)
    return "done"


def main():
    start()
    result, node = train.remote(f"{DIR}/progress"), node_of("tasks", "train")
    time.sleep(5)
    while open(f"{DIR}/progress").read() != "uploading\n":
        time.sleep(0.02)
    kill(node)
    return differs(answer(result, 45), "done")


run(main)
