# Bug F480: fixed.
"""A task names a file by an object's `id`, and its machine dies. The re-run makes a second. Right: there is one."""

from harness import *
from tools.pauses import *


@ray.remote
def dump(dumps, pause):
    (dumps / str(id(frame := bytearray(1000)))).write_bytes(frame)
    pause()


def main():
    start()
    done = dump.remote(dumps := folder("dumps"), pause := Pause(DIR))
    pause.kill_node()
    get(done, 100)
    return differs("files", len(os.listdir(dumps)), 1)


run(main)
