"""A long task makes its own simulators, replaces one now and then, and names its process in its reports."""

import itertools
import os
import socket

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


@ray.remote(num_cpus=0)
class Player:
    def __init__(self):
        self.games = 0

    def play(self):
        self.games += 1
        return self.games


@ray.remote
def coach(monitor):
    players, name = [Player.remote(), Player.remote()], f"{socket.gethostname()}:{os.getpid()}"
    for step in itertools.count():
        compute()
        if step % 90 == 89:
            ray.kill(players[1])
            players[1] = Player.remote()
        games = ray.get([player.play.remote() for player in players])
        if not ray.get(monitor.report.remote({"by": name, "pid": os.getpid(), "games": games})):
            return


def main(trial):
    monitor = Monitor.remote()
    _, told = outlast(trial, coach.remote(monitor), monitor, node_of("coach"), worker_of("coach"))
    same(
        "games",
        [entry["games"] for entry in told],
        [[i + 1, i + 1 if i < 89 else (i + 1) % 90 + 1] for i in range(len(told))],
    )


if __name__ == "__main__":
    run(main)
