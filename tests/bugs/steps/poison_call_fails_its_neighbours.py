# Bug A5: fixed.
"""One call of a threaded actor always crashes its process. Twenty sound calls, most of which are only queued behind
it, are charged for its crashes and fail with it. Right: as with a plain actor, the bad call fails alone."""

from tools.crashes import *


@ray.remote(max_concurrency=2)
class Renderer:
    def render(self, scene):
        if scene == "corrupt" and not CONTROL:
            os.abort()
        time.sleep(0.2)
        return scene


def main():
    start()
    renderer = Renderer.remote()
    get(renderer.render.remote("first"))
    with ray.batch():
        bad = renderer.render.remote("corrupt")
        sound = [renderer.render.remote(scene) for scene in range(20)]
    outcome(bad)
    failed = [got for scene, got in enumerate(map(outcome, sound)) if got != scene]
    print(f"got {len(failed)} failures in 20 sound calls, expected none", *failed[-1:])
    return failed


run(main)
