# Bug F1503: fixed.
"""A trainer is recovered on a second machine, and makes a folder and a SQLite file there. A task commits a score to
that, and another program puts notes in the folder. The trainer's worker then crashes, and the two were gone. Right: it
sees what it saw before."""

import sqlite3

from tools.moves import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"


def sql(run, text):
    with contextlib.closing(sqlite3.connect(f"{OWN}/{run}.db")) as db, db:
        return db.execute(text).fetchall()


@ray.remote
class Trainer:
    def begin(self, run):
        os.mkdir(f"{OWN}/{run}")
        Path(f"{OWN}/{run}/config").write_text(run)
        sql(run, "create table scores (who)")
        return os.getpid()

    def learn(self):
        return sum(range(5_000_000))

    def look(self, run):
        return sorted(os.listdir(f"{OWN}/{run}")), sql(run, "select * from scores")


def main():
    machines()
    trainer = Trainer.options(**on(2)).remote()
    get(trainer.begin.remote("a"))
    end = time.monotonic() + 4
    while time.monotonic() < end:
        get(trainer.learn.remote())
    kill_machine(2, always=True)
    pid = get(trainer.begin.remote("b"))
    get(ray.remote(sql).options(**on(3)).remote("b", "insert into scores values ('task')"))
    Path(f"{DIR}/disk3/b/notes").write_text("keep this")
    before = get(trainer.look.remote("b"))
    CONTROL or os.kill(pid, signal.SIGKILL)
    if is_wrong := differs(outcome(trainer.look.remote("b")), before):
        print("others' work is gone")
    return is_wrong


run(main)
