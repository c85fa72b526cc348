# Bug F2702: fixed.
"""An actor's replay differs inside a transaction of a call that had finished. It begins again without end, and its
callers wait for ever. Right: they are answered, here by an error, since an open blob leaves it no snapshot (F480)."""

from tools.shared_folder import *
import sqlite3


@ray.remote
class Table:
    def __init__(self, path):
        self.database = sqlite3.connect(path)
        self.database.executescript("create table notes (note); insert into notes values (zeroblob(4))")
        self.note = self.database.blobopen("notes", "note", 1, readonly=True)

    def add(self):
        with self.database:
            row = self.database.execute("insert into keys values (0)").lastrowid
            ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(4), 4)
            self.database.execute("update keys set key = ? where rowid = ?", [key.raw.hex(), row])
        until(lambda: row == 1 or os.path.exists(f"{SHARED}/killed"))
        return key.raw.hex()

    def count(self):
        return self.database.execute("select count(*) from keys").fetchone()[0]


def main():
    _, doomed, _ = cluster()
    (database := sqlite3.connect(path := f"{SHARED}/keys")).execute("create table keys (key text)")
    table = on(doomed, Table).remote(path)
    get(table.add.remote())
    table.add.remote()
    until(lambda: len(database.execute("select * from keys").fetchall()) == 2)
    kill(doomed)
    Path(SHARED, "killed").touch()
    got = answer(table.count.remote())
    return differs((got in (2, "ActorDiedError"), len(database.execute("select * from keys").fetchall())), (True, 2))


run(main)
