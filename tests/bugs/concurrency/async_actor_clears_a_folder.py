# Bug F1: fixed.
"""A tiny async actor empties a folder, and answers. Tasks then fill the folder. The actor's node dies, and its
answered call empties the folder again. Right: the 10 files are still there."""

from harness import *
from tools.pauses import *


@ray.remote
class Runs:
    async def begin(self, out):
        for name in os.listdir(out):
            os.remove(out / name)

    async def ping(self):
        return "up"


@ray.remote
def evaluate(out, i):
    (out / f"{i}.txt").write_text("new")


def main():
    start()
    out = folder("results")
    for i in range(10):
        (out / f"{i}.txt").write_text("old")
    runs = Runs.remote()
    get([runs.ping.remote(), *(evaluate.remote(folder(f"warm-up {i}"), 0) for i in range(10))])
    node = node_of("actors", "Runs")
    get(runs.begin.remote(out))
    get([evaluate.remote(out, i) for i in range(10)])
    kill(node)
    return differs("reply and files", (outcome(runs.ping.remote()), len(os.listdir(out))), ("up", 10))


run(main)
