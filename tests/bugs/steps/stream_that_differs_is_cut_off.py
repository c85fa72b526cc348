# Bug R9: fixed.
"""A generator task yields each of a set of 60 plain objects. After a node kill the stream ends half way, in an
error. Its reader should have each once, in any order."""

from tools.tallies import *


class Scene:
    def __init__(self, number):
        self.number = number


@ray.remote
def render():
    for scene in {Scene(number) for number in range(60)}:
        time.sleep(0.05)
        yield scene.number


def main():
    start()
    stream, seen = render.remote(), []
    node = node_of("tasks", "render")
    for ref in stream:
        seen.append(answer(ref))
        if len(seen) == 30:
            kill(node)
    errors = [item for item in seen if isinstance(item, str)]
    scenes = [item for item in seen if item not in errors]
    return differs((len(scenes), len(set(scenes)), errors), (60, 60, []))


run(main)
