# Bug F2703: fixed.
"""A task waits for a lock file. Its holder removes it while the task's intent is being saved, so the task gets it, and
its worker is killed before that outcome is saved. The recovery is refused its own lock, for ever. Right: it goes on."""

from harness import *
from tools.pauses import *


@ray.remote
def with_lock(way, path, before, after):
    def pause_at_save(_frame, event, function):
        if event == "c_call" and function.__name__ == "save":
            sys.setprofile(None)
            before()

    def pause_at_mark(event, args):
        if event == "os.setxattr" and args[1] == "user.upwell.creator":
            after()

    sys.addaudithook(pause_at_mark)
    sys.setprofile(pause_at_save)
    for _ in range(30):
        try:
            way(path)
            return "got the lock"
        except FileExistsError:
            time.sleep(0.05)
    return "nobody holds the lock, but it stays taken"


def trial(name, way, release):
    path = folder(name) / "lock"
    way(path)  # Another holds it.
    before, after = Pause(folder(name + "1")), Pause(folder(name + "2"))
    ref = with_lock.remote(way, path, before, after)
    before.wait()
    release(path)
    before.end()
    after.kill_worker()
    return differs(name, outcome(ref), "got the lock")


def main():
    start()
    return trial("open", lambda it: it.open("x").close(), os.remove) + trial("mkdir", lambda it: it.mkdir(), os.rmdir)


run(main)
