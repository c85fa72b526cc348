# Bug G2008: open.
# Symptom: "got an error, expected"
"""A generator draws a name for its episode, and raises half way. Its retry draws another, so the stream ends with an
error. All the items should have one name."""

import uuid

from tools.placement import *


@ray.remote(retry_exceptions=True)
def episode(folder):
    name = uuid.uuid4().hex
    for step in range(4):
        if step == 2 and not (marker := Path(folder, "failed")).exists():
            marker.touch()
            raise OSError
        yield name, step


def main():
    ray.init(num_cpus=2)
    try:
        names = len({get(item)[0] for item in episode.remote(DIR)})
    except ray.exceptions.NondeterminismError:
        names = "an error"
    return differs(names, 1)


run(main)
