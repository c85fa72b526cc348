# Bug A4: fixed.
"""An actor with max_restarts=1 loses its worker once, together with the node's idle workers. It is handed to one of
those, which counts as a second crash, and it dies for good. Right: it is restarted once, with its state."""

from tools.crashes import *


def main():
    ray.init(num_cpus=16, log_to_driver=False)
    got = []
    for _ in range(3):
        tally = Tally.options(max_restarts=1).remote()
        get(tally.add.remote("a day's work"))
        time.sleep(2)
        crash(workers("Tally") + workers("idle"))
        time.sleep(1)
        got.append(outcome(tally.all.remote()))
        ray.kill(tally)
    dead = [state for state in got if state != ["a day's work"]]
    print(f"got {len(dead)} dead of {len(got)} actors that were killed once each, expected none", *dead[:1])
    return dead


run(main)
