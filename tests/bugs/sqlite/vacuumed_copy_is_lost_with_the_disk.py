# Bug F2707: fixed.
"""An actor saves a copy of its database on its machine's disk, in two ways. The machine dies. The copy made by
`VACUUM INTO` is gone, with no warning."""

import sqlite3
import threading

from tools.moves import *


@ray.remote
class Episodes:
    def __init__(self):
        threading.Thread(target=time.sleep, args=(999,), daemon=True).start()  # So that it has a snapshot.
        self.db = sqlite3.connect(f"{OWN}/live.db")
        self.db.executescript("create table t(x); insert into t values (1)")

    def save(self):
        with contextlib.closing(sqlite3.connect(f"{OWN}/backup.db")) as copy:
            self.db.backup(copy)
        self.db.execute("vacuum into ?", (f"{OWN}/vacuumed.db",))

    def files(self):
        return sorted(os.listdir(OWN))


def main():
    machines()
    actor = Episodes.options(**on(2)).remote()
    get(actor.save.remote())
    before = get(actor.files.remote())
    kill_machine(2)
    return differs(outcome(actor.files.remote()), before)


run(main)
