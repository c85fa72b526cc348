# Bug R3200: fixed.
"""A task draws a run's name and prints it. Its node dies two seconds later. The task then prints and returns another
name, so the driver has seen one that never came to pass, and no warning says so. The guarantees list that as a price of
running ahead, which this program does not ask for. Right: one name. A native write to descriptor 1 does wait for the
save.
"""

import contextlib
import io
import re
import uuid

from harness import *


@ray.remote
def train():
    print("run", name := uuid.uuid4().hex, flush=True)
    time.sleep(5)
    return name


def main():
    start()
    with contextlib.redirect_stdout(io.StringIO()) as shown:
        done, names = train.remote(), lambda: re.findall(r"run (\w{32})", shown.getvalue())
        assert any(names() or time.sleep(0.05) for _ in range(600))
        node = node_of("tasks", "train")
        time.sleep(2)
        kill(node)
        name = get(done)
    print("the task returns", name, "and has printed", names())
    return set(names()) != {name}


run(main)
