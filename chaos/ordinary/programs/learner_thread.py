"""As in IMPALA, a method only queues a batch, and a thread that the constructor started learns from it."""

import math
import queue
import threading
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Learner:
    def __init__(self):
        self.inbox, self.lock = queue.Queue(maxsize=16), threading.Lock()
        self.weights, self.updates = np.zeros(50), 0
        threading.Thread(target=self.learn, daemon=True).start()

    def learn(self):
        while True:
            batch = self.inbox.get()
            time.sleep(0.004)
            with self.lock:
                self.weights = 0.999 * self.weights + batch
                self.updates += 1
            self.inbox.task_done()

    def submit(self, batch):
        self.inbox.put(batch)
        with self.lock:
            return self.updates, self.weights[0]

    def drain(self):
        self.inbox.join()
        return self.updates, self.weights[0]


def main(trial):
    learner = Learner.remote()
    replies = trial.drive(lambda i: learner.submit.remote(np.full(50, math.sin(i))), node_of("Learner"), gap=200)
    weights = [0.0]
    for step in range(len(replies)):
        weights.append(0.999 * weights[-1] + math.sin(step))
    same("weights", replies, [(updates, weights[updates]) for updates in sorted(updates for updates, _ in replies)])
    same("the end", trial.get(learner.drain.remote()), (len(replies), weights[-1]))


if __name__ == "__main__":
    run(main)
