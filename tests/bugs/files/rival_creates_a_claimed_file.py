# Bug F2555: fixed.
"""A task dies just as it is about to create a lock file, and another creates it meanwhile. Both were told that they
had. Right: only the other is."""

from harness import *
from tools.pauses import *


@ray.remote
def claim(way, path, pause):
    def pause_at_creation(event, args):
        if pause and (event == "os.mkdir" or (event == "open" and args[1] is None)) and str(args[0]) == str(path):
            pause()

    sys.addaudithook(pause_at_creation)
    try:
        way(path)
    except FileExistsError:
        return False
    return True


def race(name, way):
    path = folder(name) / "lock"
    first = claim.remote(way, path, pause := Pause(path.parent))
    pause.wait()
    second = get(claim.remote(way, path, None))
    pause.kill_worker()
    return differs(name, [outcome(first), second], [False, True])


def main():
    start()
    ways = {"touch": lambda it: it.touch(exist_ok=False), "open": lambda it: it.open("x").close()}
    return sum(race(*it) for it in (ways | {"mkdir": lambda it: it.mkdir()}).items())


run(main)
