"""A threaded actor counts its requests in a dict whose keys are its node's ID and its PID."""

import collections
import os
import threading

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote(max_concurrency=3)
class Server:
    def __init__(self):
        self.served, self.lock = collections.Counter(), threading.Lock()

    def serve(self):
        with self.lock:
            self.served[ray.get_runtime_context().get_node_id(), os.getpid()] += 1
            return sum(self.served.values())


def main(trial):
    server = Server.remote()
    told = trial.drive(lambda _: server.serve.remote(), node_of("Server"), worker_of("Server"))
    same("totals", sorted(told), range(1, len(told) + 1))


if __name__ == "__main__":
    run(main)
