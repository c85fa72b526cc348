# O3302: `upwell replay` printed a mended line, and ran the old one

**Found by** using the engine as a lab would.

**Cause.** Only a module that the replay imported was read from the disk. A decorated class comes by value, a snapshot has its modules in memory, and a `working_dir` is a copy.

| Option | Outcome |
|---|---|
| Print the recorded lines | True, but no fix can be tried |
| Import the class in place of the recorded one | It loses the globals that the driver had set, and does nothing for a snapshot |
| **Give each function its new code** | Chosen. The recording has the old source, so only the statements that differ are run, in the module or the class |

**Tests.** `debugging/replay_ignores_a_fix.py`, `tests/test_replay_edits.py`.

**Limits.** The replay says so for each of these: a function that was running in its snapshot, has been renamed, or has other closure variables; and a script's variables, since no source of a script is kept. It does not say that a snapshot keeps a value that another module took by `from ... import`, or that an older release's snapshot runs as it was.

**A second reading** tried eleven edits, with and without a snapshot. Eleven of the 22 replays ran the edit, two said that it was left out, and **nine ignored it in silence**.
With or without a snapshot, those are a constant or a table that was taken by `from ... import`, and a constant from which another in the class's module is computed. A snapshot also keeps such a one in any module, a deleted assignment, and a dataclass's default.
