# Bug F2551: fixed.
"""An actor with no shutdown hook writes rows to files that it keeps open, and ends in good order. Its worker was ended
with the rows still in their buffers. Right: the files are whole, as after the end of a Python process."""

import csv
import gzip

from harness import *


class Logger:
    def __init__(self, folder):
        self.writer = csv.writer(open(folder / "rows.csv", "w"))  # noqa: SIM115
        self.archive = gzip.open(folder / "rows.gz", "wt")  # noqa: SIM115
        sys.spare = open(folder / "rows.txt", "a")  # noqa: SIM115

    def log(self, step):
        self.writer.writerow([step])
        print(step, file=self.archive)
        print(step, file=sys.spare)
        return os.getpid()

    def stop(self):
        ray.actor.exit_actor()


class AsyncLogger(Logger):
    async def idle(self):
        pass


def rows_in(folder):
    try:
        texts = [gzip.decompress(it.read_bytes()) if it.suffix == ".gz" else it.read_bytes() for it in folder.iterdir()]
        return [len(it.split()) for it in texts]
    except EOFError as error:
        return error


def write(kind, how):
    logger = ray.remote(kind).remote(folder := Path(new_scratch()))
    pid = get([logger.log.remote(step) for step in range(10)])[-1]
    if how == "exit":
        logger.stop.remote()
    elif how == "death" and not CONTROL:
        os.kill(pid, signal.SIGKILL)
    return folder


def main():
    start(1)
    folders = [write(kind, how) for kind in (Logger, AsyncLogger) for how in ("drop", "exit", "death")]
    expected = [[10] * 3] * len(folders)
    until(lambda: list(map(rows_in, folders)) == expected)
    return differs(list(map(rows_in, folders)), expected)


run(main)
