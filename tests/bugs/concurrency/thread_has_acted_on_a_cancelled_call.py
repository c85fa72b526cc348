# Bug R115: fixed.
"""A plain actor's method gives work to the actor's thread, and is cancelled while it runs. Then the node dies. The
replay left the call out, and the actor was dead for good. It should go on, and leave out only one that had not begun.
"""

import queue
import threading

from tools.tallies import *


@ray.remote
class Trainer:
    def __init__(self):
        self.outbox = queue.Queue()
        threading.Thread(target=self.upload, daemon=True).start()

    def upload(self):
        while True:
            ray.put(name := self.outbox.get())
            Path(DIR, name).touch()

    def train(self, name, seconds=0):
        self.outbox.put(name)
        self.names = [*getattr(self, "names", ()), name]
        time.sleep(seconds)
        return self.names


def main():
    start()
    trainer = Trainer.remote()
    get(trainer.train.remote("first"))
    node = node_of("actors", "Trainer")
    calls = trainer.train.remote("begun", 3), trainer.train.remote("behind")
    wait_until(Path(DIR, "begun").exists)
    for call in calls:
        ray.cancel(call)
    time.sleep(0.3)
    kill(node)
    return differs(answer(trainer.train.remote("last")), ["first", "begun", "last"])


run(main)
