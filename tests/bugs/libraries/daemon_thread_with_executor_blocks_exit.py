# Bug C1716: fixed.
"""A daemon thread always has a few calls under way in an `Executor`, and the script's main thread ends. The script
waited for ever. It should exit, as with Python's own executors."""

from tools.projects import *

SCRIPT = """
    import collections, concurrent.futures, sys, threading, time
    from upwell.util.executor import Executor

    executor = (concurrent.futures.ThreadPoolExecutor if sys.argv[1] == "True" else Executor)(2)

    def prefetch():
        ahead = collections.deque(executor.submit(time.sleep, 0.3) for _ in range(3))
        while True:
            ahead.append(executor.submit(time.sleep, 0.3))
            ahead.popleft().result()

    threading.Thread(target=prefetch, daemon=True).start()
    time.sleep(2)
"""


def main():
    os.environ["UPWELL_ADDRESS"], folder, got = up(), project({"main.py": SCRIPT}), []
    for command in [sys.executable], [UPWELL, "submit", "--dir", DIR, "--wait"]:
        status = subprocess.call(["timeout", "-s", "KILL", "90", *command, "main.py", str(CONTROL)], cwd=folder)
        got.append("hung" if status == -signal.SIGKILL else status)
    return differs(got, [0, 0])


run(main)
