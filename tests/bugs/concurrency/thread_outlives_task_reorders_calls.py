# Bug C7: fixed.
"""One thread of an ordinary task makes two calls to an actor, and the task returns between them. No fault. The
second call overtakes the first. They should take effect in the order made."""

from tools.outcomes import *


@ray.remote
class Log:
    def __init__(self):
        self.lines = []

    def add(self, line):
        self.lines.append(line)

    def read(self):
        return self.lines


@ray.remote
def compress():
    time.sleep(3)
    return "data"


@ray.remote
def job(log):
    has_begun = threading.Event()

    def upload():
        log.add.remote(compress.remote())
        has_begun.set()
        time.sleep(1)
        log.add.remote("done")

    uploader = threading.Thread(target=upload)
    uploader.start()
    uploader.join() if CONTROL else has_begun.wait()


def main():
    start(3, 2)
    log = Log.remote()
    get(job.remote(log))
    deadline = time.time() + 20
    while len(lines := get(log.read.remote())) < 2 and time.time() < deadline:
        time.sleep(0.2)
    return differs(lines, ["data", "done"])


run(main)
