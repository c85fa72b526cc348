# Bug K1: fixed.
"""An actor has a small input open, and a clean-up job removes the file. The live actor reads on, but a recovered one
dies for good. It should give the next line."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Reader:
    def __init__(self, path):
        self.lines = open(path)

    def next_line(self):
        return self.lines.readline().strip()

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    with open(f"{DIR}/input.txt", "w") as file:
        file.writelines(f"line {number}\n" for number in range(100))
    reader = Reader.remote(f"{DIR}/input.txt")
    get([reader.next_line.remote() for _ in range(10)])
    keep_busy(reader)
    time.sleep(3)
    os.remove(f"{DIR}/input.txt")
    lose("Reader")
    return differs(answer(reader.next_line.remote()), "line 10")


run(main)
