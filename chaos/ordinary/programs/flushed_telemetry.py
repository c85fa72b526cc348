"""An actor buffers metrics under a lock, and a timer that sets itself again flushes them to a store."""

import itertools
import threading
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
class Telemetry:
    def __init__(self, ledger):
        self.ledger, self.buffer, self.lock = ledger, [], threading.Lock()
        self.tick()

    def tick(self):
        self.flush()
        self.timer = threading.Timer(0.2, self.tick)
        self.timer.daemon = True
        self.timer.start()

    def flush(self):
        with self.lock:
            if self.buffer:
                ray.get(self.ledger.add.remote(self.buffer))
                self.buffer = []

    def log(self, step):
        entry = (step, time.time())
        with self.lock:
            self.buffer.append(entry)
        return entry


def main(trial):
    ledger = Ledger.remote()
    telemetry = Telemetry.remote(ledger)
    replies = trial.drive(telemetry.log.remote, node_of("Telemetry"))

    def stored():
        return list(itertools.chain(*trial.get(ledger.read.remote())))

    trial.wait_until(lambda: replies[-1] in stored())
    same("metrics", stored(), replies)


if __name__ == "__main__":
    run(main)
