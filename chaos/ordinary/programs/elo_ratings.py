"""A table of ratings is a data frame that is changed in place, with opponents sampled by pandas."""

import collections

import pandas as pd

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Ratings:
    def __init__(self):
        self.table = pd.DataFrame({"elo": 1000.0, "games": 0}, index=list("abcdefgh"))

    def play(self):
        winner, loser = self.table.sample(2, weights="elo").index
        gain = 16 / (1 + 10 ** ((self.table.elo[winner] - self.table.elo[loser]) / 400))
        self.table.loc[[winner, loser], "elo"] += [gain, -gain]
        self.table.loc[[winner, loser], "games"] += 1
        return winner, loser, self.table.loc[[winner, loser]]


def main(trial):
    ratings, games = Ratings.remote(), collections.Counter()
    for winner, loser, rows in trial.drive(lambda _: ratings.play.remote(), node_of("Ratings")):
        games.update([winner, loser])
        same("games", rows.games, [games[winner], games[loser]])


if __name__ == "__main__":
    run(main)
