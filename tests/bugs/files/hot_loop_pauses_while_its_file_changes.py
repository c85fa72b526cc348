# Bug F3400: fixed.
"""Tasks append in hot loops, and pause. Meanwhile each file is moved, linked, or given all the attributes that fit. The
later lines were lost, with no fault. Right: each file has all of them."""

from harness import *
from tools.pauses import *

LINES = [b"%d\n" % number for number in range(100)]


@ray.remote(num_cpus=0)
def trace(path, pause):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for number, line in enumerate(LINES):
        os.write(descriptor, line)
        with ray.unrecorded(saves=False):
            while number == 50 and not os.path.exists(pause.over):
                time.sleep(0.02)


def fill_attributes(path, other):
    for name in os.listxattr(path):
        os.removexattr(path, name)
    with contextlib.suppress(OSError):
        for number in range(10_000):
            os.setxattr(path, f"user.{number}", b"")
    os.link(path, other)


def main():
    start()
    changes = os.rename, lambda old, new: (os.link(old, new), os.remove(old)), fill_attributes
    paths, pause = [folder(str(number)) / "log" for number in range(len(changes))], Pause(elsewhere := folder("old"))
    done = [trace.remote(path, pause) for path in paths]
    assert until(lambda: all(it.exists() and it.read_bytes() == b"".join(LINES[:51]) for it in paths))
    time.sleep(1)  # A node closes an idle file sooner.
    for change, path in zip(changes, paths, strict=True):
        change(path, elsewhere / path.parent.name)
    pause.end()
    get(done)
    found = [(elsewhere / path.parent.name).read_bytes().count(b"\n") for path in paths]
    return differs("lines", found, [len(LINES)] * len(paths))


run(main)
