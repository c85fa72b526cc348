# Bug W2: fixed.
"""A task reads a file by native code, and waits for a child that changes it. No fault.
If the task was made dormant it reads something else, and calls the child again."""

import _io

from tools.outcomes import *


@ray.remote
def extend(path, _seen):
    with open(path, "a") as file:
        file.write("x")
    time.sleep(3)


@ray.remote
def look_and_extend(path):
    with _io.open(path, "rb", buffering=0) as file:
        seen = file.read()
    ray.get(extend.remote(path, seen))


def main():
    os.environ["UPWELL_BLOCKED_TASKS"] = "100" if CONTROL else "0"
    ray.init(num_cpus=2)
    with open(f"{DIR}/marks", "w+") as file:
        get(look_and_extend.remote(file.name))
        return differs(file.read(), "x")


run(main)
