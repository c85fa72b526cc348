"""A league makes named players, looks them up for each match, and kills the worst so as to reuse its name."""

import random

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote(num_cpus=0)
class Player:
    def __init__(self):
        self.skill, self.games = np.random.rand(), 0

    def play(self):
        self.games += 1
        return self.games, self.skill + np.random.randn()


@ray.remote
class League:
    def __init__(self):
        self.players = {name: Player.options(name=name).remote() for name in ("ada", "bo", "cy")}
        self.wins, self.matches = dict.fromkeys(self.players, 0), []

    def match(self):
        pair = random.sample(sorted(self.players), 2)
        results = ray.get([ray.get_actor(name).play.remote() for name in pair])
        self.wins[pair[results[1][1] > results[0][1]]] += 1
        retired = None
        if len(self.matches) % 25 == 24:
            retired = min(self.wins, key=self.wins.get)
            ray.kill(self.players[retired])
            self.players[retired], self.wins[retired] = Player.options(name=retired).remote(), 0
        self.matches.append((pair, results, retired))
        return self.matches[-1]

    def history(self):
        return self.matches


def main(trial):
    league = League.remote()
    told = trial.drive(lambda _: league.match.remote(), node_of("League"), worker_of("League"))
    same("matches", trial.get(league.history.remote()), told)
    games = {}
    for pair, results, retired in told:
        for name, (count, _) in zip(pair, results, strict=True):
            games[name] = games.get(name, 0) + 1
            assert count == games[name], f"{name} has played {count} games, not {games[name]}"
        games.pop(retired, None)


if __name__ == "__main__":
    run(main)
