"""An actor collects results in a SQLite database in memory, whose rows stamp themselves with the time."""

import sqlite3
from datetime import datetime, timezone

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Results:
    def __init__(self):
        self.database = sqlite3.connect(":memory:")
        self.database.execute("create table results (id integer primary key, reward, at default current_timestamp)")

    def add(self, reward):
        return self.database.execute("insert into results (reward) values (?)", (reward,)).lastrowid

    def rows(self):
        return self.database.execute("select * from results").fetchall()


def main(trial):
    results, sent_at = Results.remote(), []

    def add(step):
        sent_at.append(datetime.now(timezone.utc).strftime("%Y-%m-%d %H:%M:%S"))
        return results.add.remote(step / 2)

    told = trial.drive(add, node_of("Results"), gap=300, in_flight=1)
    same("row numbers", told, range(1, len(told) + 1))
    rows = trial.get(results.rows.remote())
    same("rewards", [reward for _, reward, _ in rows], [step / 2 for step in range(len(told))])
    # Each row was acknowledged before the next was sent, so its stamp can be no later than that.
    late = [(row, limit) for row, limit in zip(rows, sent_at[1:], strict=False) if row[2] > limit]
    assert not late, f"{len(late)} rows are stamped after they were acknowledged, such as {late[0]}"


if __name__ == "__main__":
    run(main)
