# Bug C1101: fixed.
"""docs/libraries.md: `executor.Executor` is "a `concurrent.futures.Executor`". Python promises of any such executor
that the program does not exit until its pending futures are done, whatever `shutdown(wait=)` was. No fault.

A script submits 40 calls that each write a file, calls `shutdown(wait=False)` and ends. It exits with 0 and prints
nothing, but only the first `max_workers` calls ever run. The same happens with no `shutdown` at all. The control
uses `ProcessPoolExecutor`. (The class's docstring says that waiting calls are not yet saved. That excuses a crash,
but not a normal end.)"""

from tools.projects import *

MAIN = """
    import concurrent.futures, pathlib, sys, time
    import upwell
    from upwell.util.executor import Executor

    def export(path):
        time.sleep(0.1)
        path.write_text("done")

    upwell.init(sys.argv[1])
    executor = concurrent.futures.ProcessPoolExecutor(3) if sys.argv[2] == "True" else Executor()
    for number in range(40):
        executor.submit(export, pathlib.Path(f"{number}.out").absolute())
    executor.shutdown(wait=False)
    print("ended")
"""


def main():
    address = up(3, 1)
    folder = project({"main.py": MAIN})
    assert last_line(folder, address, CONTROL) == "ended"
    deadline = time.time() + 15
    while len(list(folder.glob("*.out"))) < 40 and time.time() < deadline:
        time.sleep(0.2)
    return differs(f"{len(list(folder.glob('*.out')))} files", "40 files")


run(main)
