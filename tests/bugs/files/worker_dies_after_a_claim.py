# Bug F3: fixed.
"""A task claims each scene with a lock file, and renders it. Its worker dies well after a claim, and its node lives.
The re-run finds its own lock and skips that scene, so nobody renders it. Right: all 10 scenes, as when the whole
node dies."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def render(locks, ledger):
    for scene in range(10):
        try:
            (locks / f"{scene}.lock").touch(exist_ok=False)
        except FileExistsError:
            continue
        if scene == 4:
            pause()
        ray.get(ledger.add.remote(scene))


def main():
    start()
    ledger = Ledger.remote()
    job = render.remote(folder("locks"), ledger)
    pause.kill_worker()
    return differs("scenes", outcome(job) or outcome(ledger.read.remote()), [*range(10)])


run(main)
