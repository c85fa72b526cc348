# Bug F7051: fixed.
"""The node removed its mark from a log half a second after the task that had closed it returned, which changed the
file's status. Right: by the time of the result the mark has gone, and nothing changes any more."""

from harness import *


@ray.remote
def write(path, lines):
    with open(path, "a", buffering=1) as log:
        for number in range(lines):
            print(number, file=log)
            time.sleep(0.3 * (number == 3))


def status_of(path):
    return os.stat(path).st_ctime_ns, [it for it in os.listxattr(path) if "appends" in it]


def main():
    start(3, 2)
    at_first = {}
    for lines in [1, 2, 8] * 5:
        get(write.remote(path := f"{DIR}/{len(at_first)}.txt", lines))
        at_first[path] = status_of(path)
    time.sleep(1.5)
    return differs(at_first, {path: (status_of(path)[0], []) for path in at_first})


run(main)
