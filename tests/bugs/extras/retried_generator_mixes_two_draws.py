# Bug G2008: open.
# Symptom: "got 2, expected"
"""A generator draws a name for its episode, and raises half way. Its reader is given the first items under that name,
and the rest under the one that its retry draws. They should all have one."""

import uuid

from _tools import *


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
    return differs(len({get(item)[0] for item in episode.remote(DIR)}), 1)


run(main)
