# Bug K981: fixed.
"""A task's child has a signal pending as an output snapshot is taken, and the worker dies. Its restore waited for ever.
Right: the child goes on, and still has that signal."""

from tools.kill_storm import *

CHILD = f"""
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
os.kill(os.getpid(), signal.SIGUSR1)
signal.raise_signal(signal.SIGUSR2)
for _ in range({ROWS}):
    with open("table", "a") as file:
        print("row", file=file)
print(*sorted(it.name for it in signal.sigpending()))
"""


def main():
    start(1)
    found = through_deaths("signals", lambda: subprocess.check_output([sys.executable, "-Sc", CHILD]).split())
    return differs("outcome", found, ([b"SIGUSR1", b"SIGUSR2"], ["row"] * ROWS))


run(main)
