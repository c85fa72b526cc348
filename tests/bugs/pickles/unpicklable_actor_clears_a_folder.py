# Bug F1: fixed.
"""An actor that holds a generator, and so has snapshots in place of pickles, empties a folder and answers. The
driver then saves files there. The actor's node dies, and its answered call empties the folder again. Right: the 10
files are still there."""

from harness import *
from tools.pauses import *


@ray.remote
class Experiments:
    def __init__(self):
        self.numbers = (number for number in range(1, 1000))

    def begin(self, out):
        shutil.rmtree(out)
        out.mkdir()
        return next(self.numbers)

    def ping(self):
        return "up"


def main():
    start()
    out = folder("results")
    experiments = Experiments.remote()
    get(experiments.ping.remote())
    node = node_of("actors", "Experiments")
    get(experiments.begin.remote(out))
    for i in range(10):
        np.save(out / f"{i}.npy", np.arange(i))
    kill(node)
    return differs("reply and files", (outcome(experiments.ping.remote()), len(os.listdir(out))), ("up", 10))


run(main)
