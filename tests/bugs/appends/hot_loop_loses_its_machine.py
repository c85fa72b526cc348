# Bug F3400: fixed.
"""Tasks append in hot loops, and their machine is killed. Its shard goes to a machine that lacks the files. Some go
on elsewhere. The others go on at the same disk, under a new node, and then the old node returns too.
Right: the file that each ends at has each line once, and the task reads just that."""

from tools.moves import *

LINES = 30_000


@ray.remote
def trace(path, is_awaited):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for number in range(LINES // 10 if is_awaited else LINES):
        os.write(descriptor, b"%d\n" % number)
        if is_awaited:
            ray.put(number)
    until(Path(SHARED, "killed").exists)  # One may be done before another has begun.
    return Path(path).read_text()


def main():
    resources[2]["disk"], resources[5] = 10, {"disk": 10}
    machines()
    options = {"lab": on(2), "disk": {"resources": {"disk": 1}, "num_cpus": 0}}
    cases = [(place, is_awaited) for place in options for is_awaited in (False, True)]
    done = [
        trace.options(**options[place]).remote(f"{OWN}/{place}{is_awaited}", is_awaited) for place, is_awaited in cases
    ]
    old = [Path(f"{DIR}/disk2/{place}{is_awaited}") for place, is_awaited in cases]
    until(lambda: all(it.exists() and it.stat().st_size > 200 for it in old))
    kill_machine(2)
    Path(SHARED, "killed").touch()
    get(done[:2], 90)
    os.symlink("disk2", f"{DIR}/disk5")
    boot(5)
    read = get(done, 90)
    boot(2)
    ready(5)
    until(lambda: not any("appends" in name for it in old for name in os.listxattr(it)))
    found = [
        Path(f"{DIR}/disk{3 if place == 'lab' else 2}/{place}{is_awaited}").read_text() for place, is_awaited in cases
    ]
    due = ["".join(f"{number}\n" for number in range(LINES // 10 if is_awaited else LINES)) for _, is_awaited in cases]
    return differs(
        [(one == it, other == it) for one, other, it in zip(read, found, due, strict=True)], [(True, True)] * 4
    )


run(main)
