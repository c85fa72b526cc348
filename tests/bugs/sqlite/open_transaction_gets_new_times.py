# Bug F1515: fixed.
"""An actor's open transaction has rows with `default current_timestamp`, and a reply has shown one. After its node's
death they had the time of the recovery, and the actor died."""

import sqlite3

from tools.answers import *


@ray.remote
class Events:
    def __init__(self, path):
        self.db = sqlite3.connect(path)
        self.db.execute("create table if not exists events (what, at default current_timestamp)")

    def add(self, what):
        self.db.execute("insert into events (what) values (?)", [what])

    def rows(self):
        return self.db.execute("select * from events").fetchall()


def main():
    start()
    events = Events.remote(f"{DIR}/events.db")
    events.add.remote("begun")
    before = get(events.rows.remote())
    time.sleep(1.1)
    kill(node_of("actors", "Events"))
    return differs(answer(events.rows.remote()), before)


run(main)
