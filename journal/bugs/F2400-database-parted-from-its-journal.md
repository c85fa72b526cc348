# F2400: a restore put a SQLite file back apart from its journal

**How it showed.** A task with a WAL database on its machine's disk lost commits in 17 of 25 trials when that machine died. In another program, an actor's rows turned up in a stranger's database.

**Found by** [the sweeps](../sweeps.md).

**Cause.** A restore decided for each file alone whether its path was free, stale or another's. A journal that a replay had made had no mark, so the saved one got a hidden name, where SQLite never looked.
And if the database was displaced but no journal was there, the saved one was put beside the other database.

**Fix.** A journal takes the name of its database, and is set aside or discarded with that (`checkpoint/own_files.py`, `replay/owned.py`).

**Test.** `sqlite/database_is_parted_from_its_journal.py`.
