# Bug F2551: fixed.
"""An actor that was restored from a pickle ends in good order with rows in a file's buffer. Right: it has ten rows."""

from harness import *
from tools.pauses import *


@ray.remote(checkpoint="pickle")
class Logger:
    def __init__(self, path):
        self.file = open(path, "w")  # noqa: SIM115

    def log(self, step):
        print(step, file=self.file)
        return os.getpid()


def main():
    start()
    logger = Logger.remote(path := folder("log") / "rows")
    for step in range(10):
        pid = get(logger.log.remote(step))
        if step == 5 and not CONTROL:
            os.kill(pid, signal.SIGKILL)
    del logger
    until(lambda: len(path.read_text().split()) == 10, 10)
    return differs("rows", list(map(int, path.read_text().split())), list(range(10)))


run(main)
