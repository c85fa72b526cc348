# Bug U1410: fixed.
"""An actor's child keeps entries for an hour, and is restored on a machine that has been up for a day longer. Its
monotonic clock leapt, and it dropped them all."""

from tools.moves import *

CHILD = """
import sys, time
entries = {}
for line in sys.stdin:
    entries[line.strip()] = time.monotonic()
    entries = {key: at for key, at in entries.items() if time.monotonic() - at < 3600}
    print(*entries, flush=True)
"""


@ray.remote
class Sessions:
    def __init__(self):
        self.child = subprocess.Popen(
            [sys.executable, "-c", CHILD], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def add(self, key):
        print(key, file=self.child.stdin, flush=True)
        return self.child.stdout.readline().split()


def main():
    if not CONTROL:
        prefixes[3] = "unshare --time --monotonic 86400 --boottime 86400".split()
    machines()
    sessions = Sessions.options(**on(2)).remote()
    get(sessions.add.remote("a"))
    time.sleep(2)
    kill_machine(2, always=True)
    print("the entries are", entries := outcome(sessions.add.remote("b")))
    return entries != ["a", "b"]


run(main)
