# Bug G452: fixed.
"""A driver rewrites a module for each round, and a new actor imports it. Each gets the first version, with a warning.
It should get its round's."""

import importlib

from tools.placement import *


@ray.remote
class Judge:
    def score(self):
        import candidate

        return (importlib.reload(candidate) if CONTROL else candidate).SCORE


def main():
    start(1)
    sys.path.insert(0, folder := tempfile.mkdtemp(dir=DIR))
    scores = []
    for number in 1, 2, 3:
        Path(folder, "candidate.py").write_text(f"SCORE = {number}")
        scores.append(get(Judge.remote().score.remote()))
    return differs(scores, [1, 2, 3])


run(main)
