# F2102: a script of SQL that had committed in part was run again whole

**How it showed.** An update was made twice, or a table was there already, after 33 of 50 deaths.

**Found by** [the sweeps](../sweeps.md).

**Cause.** `executescript` was one step in the log, though it is neither atomic nor safe to repeat.

**Fix.** Each statement is logged by itself, and each commit has its witness. A log that has the script as one is still read.

**Test.** `sqlite/script_commits_its_parts_twice.py`.

**Cost.** Two saves for each statement that commits by itself, and an entry for every other. On a crowded machine a dump of 30,000 rows took 4 s, and 7 to 13 s with a death. Before, it had taken under 3 s in all.

The tester of this fix found that a query's rows then went through converters (`sqlite/script_runs_converters_on_its_rows.py`). Queries are now run by `sqlite3_exec`.
