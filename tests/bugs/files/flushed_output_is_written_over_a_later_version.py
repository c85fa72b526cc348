# Bug F7020: fixed.
"""LOST data, in silence. One ordinary fault: a killed worker. An actor has written and flushed a file that it opened
by "w", and still has it open. The driver writes the file anew, in place. The actor's worker is killed, and it later
closes the file. Its old bytes are then written over the new ones. Right: the driver's version. A task fails alike. A
file that was emptied by `os.truncate` gets its old bytes back. So does one that the actor opens anew by `self.file =
open(path, "w")`, since the old object is closed after that. The control kills nothing.
"""

from pathlib import Path

from harness import *

PATH = Path(DIR, "summary")


@ray.remote
class Reporter:
    def __init__(self):
        self.file = open(PATH, "w")

    def report(self, text):
        print(text, file=self.file, flush=True)
        return os.getpid()

    def close(self):
        self.file.close()


def main():
    start()
    reporter = Reporter.remote()
    pid = get(reporter.report.remote("best so far: 0.31"))
    PATH.write_text(final := "the final best is 0.97\n")
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get(reporter.close.remote())
    print(f"the file has {PATH.read_text()!r}, right is {final!r}")
    return PATH.read_text() != final


run(main)
