# O3: `upwell replay` emptied the task's files, or put old contents over new

**How it showed.** A task logged 50 lines and raised. After the replay that the error suggested, the log had none.

**Found by** the audit of `d39d859`.

**Cause.** The replay opened the real path with `"w"`, and repeated removals and renames.

**Fix.** What is in the recording is not performed ([F1](F1-changes-made-again.md)). For the rest, `_worker/sandbox.py` makes every mount read-only in a namespace of its own, and
covers each folder with an overlay in memory. That holds for declared tasks, edited code, native code and children. Where no namespace is allowed, an audit hook
refuses Python's own changes, and a replay from a snapshot is refused. `--real-files` turns both off.

**Tests.** The programs of O3 in `tests/bugs`, and `tests/test_replay_command.py`.

**Cost.** What a replay writes is in memory, and is gone when it ends. A folder that has another mount within it is read-only.
