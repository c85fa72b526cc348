"""A study keeps its trials in a SQLite file, through one connection, as tuning libraries do."""

import sqlite3

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Study:
    def __init__(self, path):
        self.database = sqlite3.connect(path)
        self.database.execute("create table if not exists trials (number integer primary key, score real)")

    def tell(self, number, score):
        with self.database:
            self.database.execute("insert or replace into trials values (?, ?)", (number, score))
        return self.database.execute("select count(*), max(score) from trials").fetchone()


def main(trial):
    study = Study.remote(trial.folder / "study.db")
    told = trial.drive(lambda step: study.tell.remote(step, step / 2), node_of("Study"))
    same("summaries", told, [(step + 1, step / 2) for step in range(len(told))])


if __name__ == "__main__":
    run(main)
