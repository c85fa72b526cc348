# Bug F11: fixed.
"""A task's child adds rows to a SQLite file, under a lock of its own. Its worker keeps dying, and the child was begun
again each time. Right: the database has each row once."""

from tools.kill_storm import *

CHILD = f"""
import fcntl, sqlite3
database = sqlite3.connect("rows.db", isolation_level=None)
database.execute("create table rows (n)")
for row in range({ROWS}):
    with open("table", "a") as table:
        fcntl.flock(table, fcntl.LOCK_EX)
        if row % 5 == 3:
            database.execute("insert into rows values (?)", [row])
        print(row, file=table)
print(*(n for (n,) in database.execute("select n from rows")), end="")
"""


def main():
    start(1)
    got = through_deaths("database", lambda: subprocess.check_output([sys.executable, "-c", CHILD], text=True))
    return differs("outcome", got, ("3 8 13 18 23", [*map(str, range(ROWS))]))


run(main)
