# Bug C1101: fixed.
"""With a private node, an exit handler gives an `Executor` four calls. They were accepted and dropped. They should
run."""

from tools.projects import *

MAIN = """
    import atexit, pathlib, sys, time
    import upwell
    from upwell.util.executor import Executor

    def write(path):
        time.sleep(0.3)
        path.touch()

    def flush():
        for i in range(4):
            executor.submit(write, pathlib.Path(f"{i}.done").absolute())
            print(i + 1)

    upwell.init(num_cpus=1)
    executor = Executor()
    print(0)
    flush() if sys.argv[1] == "True" else atexit.register(flush)
"""


def main():
    folder = project({"main.py": MAIN})
    accepted = last_line(folder, CONTROL)
    return differs(str(len(list(folder.glob("*.done")))), accepted)


run(main)
