"""An actor's thread sends numbered heartbeats that name its process and its node."""

import os
import threading

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
class Robot:
    def __init__(self, ledger):
        self.ledger, self.beats, self.stopped = ledger, 0, threading.Event()
        self.thread = threading.Thread(target=self.beat, daemon=True)
        self.thread.start()

    def beat(self):
        while not self.stopped.wait(0.02):
            ray.get(self.ledger.add.remote((self.beats, os.getpid(), ray.get_runtime_context().get_node_id())))
            self.beats += 1

    def ping(self):
        return self.beats

    def stop(self):
        self.stopped.set()
        self.thread.join()
        return self.beats


def main(trial):
    ledger = Ledger.remote()
    robot = Robot.remote(ledger)
    told = trial.drive(lambda _: robot.ping.remote(), node_of("Robot"), worker_of("Robot"))
    beats = trial.get(robot.stop.remote())
    same("counts", told, sorted(told))
    same("beats", [entry[0] for entry in trial.get(ledger.read.remote())], range(beats))


if __name__ == "__main__":
    run(main)
