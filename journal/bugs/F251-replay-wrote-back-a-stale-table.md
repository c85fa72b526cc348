# F251: a replay wrote back a stale table by Polars

**How it showed.** A task read a table, set its row and wrote it back. The driver later set another row. The worker died, and the driver's row was gone. Nothing was said.

**Found by** programs written to test the fixes to files.

**Cause.** [F122](F122-native-reads-unnoticed.md) recorded Polars's readers and not its writers. So a replay was given the old table, and wrote it again.

**Fix.** Its readers are no longer recorded. To record `write_csv` and its kin would have left the same hole in `sink_csv` and every other writer. A task's replay reads such a file anew, as for any native library
([F13](F13-native-readers.md)), and a plain actor's reply still has a checkpoint.

**Test.** `tests/bugs/files/replay_writes_back_a_stale_table.py`.
