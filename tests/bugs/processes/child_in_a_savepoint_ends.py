# Bug K670: fixed.
"""A task takes a savepoint while a command, a `Process` or a pool's piece is running. That then adds a line to a table,
and is seen to end, before the worker dies. Right: the line is not added again."""

from harness import *
from tools.pauses import *

import multiprocessing


@ray.remote
def nothing():
    pass


def add_when_told(table):
    while not os.path.exists(f"{table}.go"):
        time.sleep(0.01)
    with open(table, "a") as file:
        file.write("added\n")


@ray.remote
def launch(kind, table, pause):
    context = multiprocessing.get_context("fork")
    if kind == "command":
        wait = subprocess.Popen(f"until [ -e {table}.go ]; do :; done; echo added >> {table}", shell=True).wait
    elif kind == "process":
        (child := context.Process(target=add_when_told, args=(table,))).start()
        wait = child.join
    else:
        script = f"import os\nwhile not os.path.exists('{table}.go'): pass\nprint('added', file=open('{table}', 'a'))"
        wait = (pool := context.Pool(1)).apply_async(exec, (script, {})).get  # noqa: F841
    ray.get(nothing.remote())
    Path(f"{table}.go").touch()
    wait()
    pause()


def main():
    start(1)
    found = {}
    for kind in "command", "process", "piece":
        task = launch.remote(kind, table := folder(kind) / "table", pause := Pause(table.parent))
        pause.kill_worker()
        found[kind] = outcome(task) or table.read_text().split()
    return differs("lines", found, dict.fromkeys(found, ["added"]))  # noqa: RUF024


run(main)
