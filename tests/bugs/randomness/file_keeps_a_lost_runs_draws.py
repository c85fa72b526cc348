# Bug F990: fixed.
"""A task writes what native code has drawn to a file, and its machine dies. Its replay drew other values, left out
their writes, and returned them. Right: the file has what the task returns."""

import ctypes

from harness import *
from harness import _pids
from tools.pauses import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote
def note_draws(place, mode):
    draws = []
    for number in range(3):
        ctypes.CDLL(None).getentropy(drawn := ctypes.create_string_buffer(8), 8)
        draws.append(drawn.raw)
        with open(place / str(number), mode) as file:
            file.write(drawn.raw)
    while not (place / "go").exists():
        time.sleep(0.1)
    return draws


def main():
    start()
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    there = note_draws.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True))
    places = [folder("ab"), folder("wb")]
    done = [there.remote(place, place.name) for place in places]
    assert until(lambda: all((place / "2").exists() for place in places), 60)
    kill(node)
    for place in places:
        (place / "go").touch()
    return differs("draws", get(done, 90), [[(it / str(number)).read_bytes() for number in range(3)] for it in places])


run(main)
