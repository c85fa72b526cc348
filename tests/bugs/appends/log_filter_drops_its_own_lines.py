# Bug R2352: fixed.
"""An actor's log has a filter that keeps only the records of the PID which its constructor was told. After a recovery
it drops them all. It should keep them."""

import logging

from tools.shared_folder import *


@ray.remote
class Trainer:
    def __init__(self):
        pid, handler, self.lines = os.getpid(), logging.Handler(), []
        handler.emit = lambda record: self.lines.append(record.msg)
        handler.addFilter(lambda record: record.process == pid)
        logging.getLogger("trainer").addHandler(handler)

    def say(self, line):
        logging.getLogger("trainer").warning(line)
        return self.lines


def main():
    _, doomed, _ = cluster()
    trainer = on(doomed, Trainer).remote()
    get(trainer.say.remote("first"))
    kill(doomed)
    return differs(answer(trainer.say.remote("second")), ["first", "second"])


run(main)
