# Bug C1708: fixed.
"""A submitted script forks a child that puts an item in the script's `Queue`. The child raises `ValueError`. It should
work as a driver's child does."""

from tools.projects import *

SCRIPT = """
    import multiprocessing
    from upwell.util.queue import Queue

    queue = Queue()
    child = multiprocessing.get_context("fork").Process(target=queue.put, args=(1,))
    child.start()
    child.join()
    print(queue.qsize())
"""


def main():
    os.environ["UPWELL_ADDRESS"] = up()
    command = [sys.executable] if CONTROL else [UPWELL, "submit", "--wait"]
    return differs(int(subprocess.check_output([*command, "main.py"], cwd=project({"main.py": SCRIPT}))), 1)


run(main)
