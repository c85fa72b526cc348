# Bug F2706: fixed.
"""A task and an actor log by a `WatchedFileHandler` with mode "w" on their machine's disk, and that machine dies. The
handler takes the rebuilt file for a rotated one, and empties it. Right: every line."""

import logging.handlers

from tools.moves import *


def open_log(name):
    log = logging.Logger(name)
    log.addHandler(logging.handlers.WatchedFileHandler(f"{OWN}/{name}", mode="w"))
    return log


def write(log, line):
    log.warning(line)
    return Path(OWN, log.name).read_text().split()


@ray.remote
def train():
    write(log := open_log("task"), "first")
    Path(SHARED, "reached").touch()
    while not os.path.exists(f"{SHARED}/gate"):
        time.sleep(0.2)
    return write(log, "second")


@ray.remote
class Trainer:
    def __init__(self):
        self.log = open_log("actor")

    def write(self, line):
        return write(self.log, line)


def main():
    machines()
    ref, trainer = train.options(**on(2)).remote(), Trainer.options(**on(2)).remote()
    get(trainer.write.remote("first"))
    until(Path(SHARED, "reached").exists)
    kill_machine(2)
    Path(SHARED, "gate").touch()
    return differs([outcome(ref), outcome(trainer.write.remote("second"))], [["first", "second"]] * 2)


run(main)
