"""An evolution strategy is given to `upwell submit`. It seeds itself from the time, and keeps a run folder."""

import json

from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same

SCRIPT = """
import json, os, sys, tempfile, time
import numpy as np
import upwell as ray

ray.init(namespace="trial")

@ray.remote
def fitness(candidate):
    time.sleep(0.05)
    return -float(np.sum((candidate - 1) ** 2))

board = ray.get_actor("board", namespace="trial")
folder = tempfile.mkdtemp(prefix=time.strftime("run-%H%M%S-"), dir=sys.argv[1])
rng, mean, means = np.random.default_rng(int(time.time()) + os.getpid()), np.zeros(5), []
for generation in range(100):
    population = mean + 0.3 * rng.standard_normal((4, 5))
    mean = population[np.argmax(ray.get([fitness.remote(candidate) for candidate in population]))]
    means.append(mean.tolist())
    ray.get(board.add.remote(means[-1]))
    time.sleep(0.05)
with open(os.path.join(folder, "means.json"), "w") as file:
    json.dump(means, file)
"""


def main(trial):
    board = Ledger.options(name="board", lifetime="detached").remote()
    trial.get(board.size.remote())
    script = trial.folder / "evolve.py"
    script.write_text(SCRIPT)
    job = trial.cluster.command("submit", script, trial.folder).split()[-1]
    trial.wait_until(lambda: trial.get(board.size.remote()) >= 10)
    trial.strike(node_of("SubmittedScript"), lambda: any(trial.folder.glob("*/means.json")))
    print(trial.cluster.command("wait", job))
    (result,) = trial.folder.glob("*/means.json")
    same("generations", trial.get(board.read.remote()), json.loads(result.read_text()))


if __name__ == "__main__":
    run(main)
