# Bug C1613: fixed.
"""A script names a cluster, calls `shutdown()`, and starts a child that submits a task. The child gets an ID from a
private node, which ends with it. The task should run, or be refused."""

from tools.projects import *

MAIN = """
    import multiprocessing, pathlib, sys, time
    import upwell

    @upwell.remote
    def write(path):
        time.sleep(2)
        path.touch()

    def child():
        write.remote(pathlib.Path("done").absolute()).hex()
        print("accepted")

    if __name__ == "__main__":
        upwell.init(sys.argv[1])
        if sys.argv[2] == "False":
            upwell.shutdown()
        process = multiprocessing.get_context("spawn").Process(target=child)
        process.start()
        process.join()
"""


def main():
    address = up(3, 1)
    folder = project({"main.py": MAIN})
    is_accepted, deadline = last_line(folder, address, CONTROL) == "accepted", time.time() + 8
    while is_accepted and not (folder / "done").exists() and time.time() < deadline:
        time.sleep(0.1)
    return differs("lost" if is_accepted and not (folder / "done").exists() else "run or refused", "run or refused")


run(main)
