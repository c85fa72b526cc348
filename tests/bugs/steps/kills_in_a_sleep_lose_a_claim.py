# Bug F3: fixed.
"""A task claims a scene with a lock file, and works on it for a while. Its worker is killed five times from outside
during that work. Right: it renders the scene, and does not take its own lock for another's."""

from pathlib import Path

from tools.crashes import *


@ray.remote(max_retries=10)
def render(lock):
    try:
        lock.touch(exist_ok=False)
    except FileExistsError:
        return "left to another"
    time.sleep(4)
    return "rendered"


def main():
    start()
    ref = render.remote(Path(DIR, "scene.lock"))
    for _ in range(5):
        time.sleep(1.5)
        crash_worker_of("render", unless=lambda: has_ended(ref))
    print(f"got {(got := outcome(ref))!r}, expected 'rendered'")
    return got != "rendered"


run(main)
