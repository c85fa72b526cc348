"""A rollout worker's thread polls for weights and sends heartbeats, while an executor prefetches its noise."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
class Roller:
    def __init__(self, server):
        self.server, self.version, self.beats, self.acted = server, 0, 0, []
        self.stopping, self.lock = threading.Event(), threading.Lock()
        self.rng, self.pool = np.random.default_rng(), ThreadPoolExecutor(1)
        self.noise = self.pool.submit(self.draw)
        self.poller = threading.Thread(target=self.poll, daemon=True)
        self.poller.start()

    def draw(self):
        time.sleep(0.002)
        return self.rng.normal()

    def poll(self):
        while not self.stopping.wait(0.05):
            version = ray.get(self.server.add.remote(self.beats))
            with self.lock:
                self.version, self.beats = version, self.beats + 1

    def act(self):
        noise, self.noise = self.noise.result(), self.pool.submit(self.draw)
        with self.lock:
            self.acted.append((self.version, noise))
        return self.acted[-1]

    def stop(self):
        self.stopping.set()
        self.poller.join()
        return self.beats, self.acted


def main(trial):
    server = Ledger.remote()
    roller = Roller.remote(server)
    told = trial.drive(lambda _: roller.act.remote(), node_of("Roller"), node_of("Roller"), gap=150)
    beats, acted = trial.get(roller.stop.remote())
    same("actions", acted, told)
    same("heartbeats", trial.get(server.read.remote()), range(beats))
    assert told[-1][0] > told[-100][0], "the poller has stopped"


if __name__ == "__main__":
    run(main)
