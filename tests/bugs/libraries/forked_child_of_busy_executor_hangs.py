# Bug C1704: fixed.
"""A driver forks while its `Executor` is full. The child's call never ran, since it waited for its parent's, and the
child never exited. It should run."""

from tools.projects import *

SCRIPT = """
    import multiprocessing, pathlib, sys, time
    import upwell as ray
    from upwell.util.executor import Executor

    ray.init(sys.argv[1])
    executor, done = Executor(1), pathlib.Path("done").absolute()
    executor.submit(time.sleep, 1)
    time.sleep(float(sys.argv[2]))
    child = multiprocessing.get_context("fork").Process(target=executor.submit, args=(done.touch,), daemon=True)
    child.start()
    child.join(20)
    print(child.exitcode, done.exists())
"""


def main():
    address = up()
    return differs(last_line(project({"main.py": SCRIPT}), address, 10 if CONTROL else 0), "0 True")


run(main)
