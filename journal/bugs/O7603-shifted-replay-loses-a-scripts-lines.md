# O7603: a replay that prints less loses a script's later lines

**Found by** looking for the mistake of [O7063](O7063-job-loses-its-output-after-a-command.md) elsewhere. A library prints a banner only while its cache is empty. After a recovery `upwell logs` lacks as many bytes of what the script goes on to print.

**Cause.** A script's bytes were known by their offsets alone, and anything that is not recorded can shift those.

**Fix.** The job's shard knows the last 8,192 lines of each stream by their text (`store/src/tables/script_lines.rs`). A line that a replay does not repeat may later be taken for one with the very same text, once.

**Test.** `tests/bugs/jobs/shifted_replay_loses_a_scripts_lines.py`, and that file's own.
