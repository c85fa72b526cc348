# Bug F7039: fixed.
"""LOST data. Two ordinary faults: a machine dies and comes back, and the work returns to it. An actor appends to a
file on its machine's disk, by a command for each line. It is recovered on a second machine, appends more, and is
then recovered on the first again. The file lacks the lines from the second machine. Right: it has all four. The
control has only the first death.
"""

from tools.to_and_fro import *


class Clerk:
    def __init__(self, path):
        self.path = path

    def ping(self):
        pass

    def write(self, line):
        subprocess.run(["sh", "-c", 'echo "$1" >> "$0"', self.path, line], check=True)

    def read(self):
        return Path(self.path).read_text().split()


run(lambda: is_wrong_after(2, Clerk))
