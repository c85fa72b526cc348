# Bug F2: fixed.
"""Two tasks each append one line for every episode to one file. One's node dies. Its replay takes the other's lines
for its own, since the bytes are equal, and leaves out lines that it had never written. No warning. Right: at least
20 lines."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def play(seed):
    return "won"


@ray.remote
def evaluate(path, seeds):
    with open(path, "a", buffering=1) as results:
        for seed in seeds:
            results.write(ray.get(play.remote(seed)) + "\n")
            if seed == 2:
                pause()
    return "done"


def main():
    start()
    path = folder("results") / "outcomes.txt"
    first = evaluate.remote(path, range(10))
    pause.wait()
    get(evaluate.remote(path, range(10, 20)))
    pause.kill_node()
    return differs("result and lines", (outcome(first), min(len(path.read_text().split()), 20)), ("done", 20))


run(main)
