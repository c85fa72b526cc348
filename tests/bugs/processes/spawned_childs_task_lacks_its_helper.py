# Bug G1705: fixed.
"""A spawned child submits a task that calls a plain function of the script. It raised `ModuleNotFoundError` for
`__mp_main__`. It should run as a forked child's does."""

from tools.projects import *

SCRIPT = """
    import multiprocessing, sys
    import upwell as ray

    def square(x):
        return x * x

    @ray.remote
    def task(x):
        return square(x)

    def child(x):
        try:
            return ray.get(task.remote(x))
        except Exception as error:
            return type(error).__name__

    if __name__ == "__main__":
        ray.init(sys.argv[1])
        with multiprocessing.get_context(sys.argv[2]).Pool(1) as pool:
            print(pool.apply(child, (3,)))
"""


def main():
    address, methods = up(), ["fork"] if CONTROL else ["spawn", "forkserver"]
    return differs([last_line(project({"main.py": SCRIPT}), address, it) for it in methods], ["9"] * len(methods))


run(main)
