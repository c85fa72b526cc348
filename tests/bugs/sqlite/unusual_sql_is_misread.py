# Bug F2451: fixed.
"""A replay left out a pragma behind a byte-order mark or a semicolon, and a `text_factory` was given the engine's own
queries. Right: each works as in plain Python, before a death and after it."""

import sqlite3

from harness import *

SETUPS = [
    "\ufeffpragma foreign_keys = on",
    "; pragma foreign_keys = on",
    "\ufeffcreate temp table notes as select 1 as foreign_keys",
    'pragma "user_version" = 1',
]


@ray.remote
class Tables:
    def __init__(self):
        self.all = [sqlite3.connect(f"{DIR}/{number}.db") for number in range(len(SETUPS))]
        for db, setup in zip(self.all, SETUPS):
            db.execute(setup)

    def ask(self):
        questions = "pragma foreign_keys", "pragma foreign_keys", "select * from notes", "pragma user_version"
        return [db.execute(question).fetchone()[0] for db, question in zip(self.all, questions)]

    def pid(self):
        return os.getpid()


@ray.remote
def read_numbers():
    db, seen = sqlite3.connect(f"{DIR}/numbers.db"), []
    db.text_factory = factory = lambda text: seen.append(text) or int(text)
    db.execute("create table numbers (number text)")
    with db:
        db.execute("insert into numbers values ('7')")
    return db.execute("select * from numbers").fetchall(), seen, db.text_factory is factory


def main():
    start(1, 2, "--copies", 1)
    tables = Tables.remote()
    pid = get(tables.pid.remote())
    sqlite3.connect(f"{DIR}/3.db").execute("pragma user_version = 2")
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    return differs(get([tables.ask.remote(), read_numbers.remote()]), [[1, 1, 1, 2], ([(7,)], [b"7"], True)])


run(main)
