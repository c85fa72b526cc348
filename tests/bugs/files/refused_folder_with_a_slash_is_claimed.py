# Bug F2703: fixed.
"""A task claims a folder by `os.makedirs("runs/7/")`. The driver has made that already. The worker dies before the
refusal is saved, and the recovered task takes the folder for its own. Right: FileExistsError, as with no death."""

from harness import *
from tools.pauses import *


@ray.remote
def claim(way, path, pause):
    def hook(event, args):  # Only to time the kill.
        if event == "os.mkdir" and str(args[0]) == path:
            pause()

    sys.addaudithook(hook)
    try:
        getattr(os, way)(path)
        return "claimed"
    except FileExistsError:
        return "refused"


def trial(way):
    os.mkdir(path := f"{folder(way)}/run7/")
    ref = claim.remote(way, path, pause := Pause(folder(way + "1")))
    until(lambda: ray.wait([ref], timeout=0)[0] or os.path.lexists(pause.reached))
    if os.path.lexists(pause.reached):  # One that is refused need never be tried.
        pause.kill_worker()
    return differs(way, outcome(ref), "refused")


def main():
    start()
    return trial("makedirs") + trial("mkdir")


run(main)
