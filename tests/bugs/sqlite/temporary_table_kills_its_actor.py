# Bug F480: fixed.
"""An actor's SQLite connection has a temporary table. C draws a key inside a transaction, and the node dies as that
commits. The actor died. Right: it lives, and the table has the keys that it returned."""

from tools.shared_folder import *
import sqlite3


@ray.remote
class Table:
    def __init__(self, path):
        self.database = sqlite3.connect(path)
        self.database.execute("create temp table seen (n)")

    def add(self):
        with self.database:
            row = self.database.execute("insert into keys values (0)").lastrowid
            ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(4), 4)
            self.database.execute("update keys set key = ? where rowid = ?", [key.raw.hex(), row])
        time.sleep(0.5)
        return key.raw.hex()


def main():
    _, doomed, _ = cluster()
    (database := sqlite3.connect(path := f"{SHARED}/keys")).execute("create table keys (key text)")
    table = on(doomed, Table).remote(path)
    keys = [get(table.add.remote())]
    processes, added, journal = processes_of(doomed), table.add.remote(), Path(path + "-journal")
    if not CONTROL:
        until(journal.exists, step=0), until(lambda: not journal.exists(), step=0)
    send(processes[::-1], signal.SIGKILL)
    keys += [answer(added), answer(table.add.remote())]
    return differs([key for (key,) in database.execute("select * from keys")], keys)


run(main)
