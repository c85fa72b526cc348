# G3300: the jobs of a sweep all ran the last configuration

**Found by** using the engine as a lab would.

**Cause.** `upwell submit` sent the `working_dir`, but a node that saw the very same folder read it again at `init` ([G451](G451-submit-sends-the-nodes-folder.md)), in case the script had built something there.

| Option | Outcome |
|---|---|
| Always use the copy | A script that generates a file, or runs `make`, before `init` loses that. It is right in 0.2.0 |
| Take what has changed since the script began | The edits of a sweep fall in just those seconds, while it imports |
| Go by times of change | A file server's clock may differ |
| **The copy, with the script's own changes** | Chosen |

**Fix.** The shims already see what a script and its commands change, in a replay too (`_commands/own_changes.py`). They do not see all that its forks and tasks do. So ahead of the first of those it records the size and the time of change of each file in the folders that it has yet to name, and whatever differs later counts as its own. Without interception it does that as it begins.

A computed `working_dir` was never sent. Now the submitter's directory and the script's are, and computed `excludes` are applied to the copy.

**Tests.** `jobs/sweep_runs_the_last_config.py`, `tests/test_submitted_folders.py`.

A second reading found that a SQLite file of the script's was left out, and so was a folder that it had replaced by moving one above it. So were a file that it wrote within `unrecorded`, which an audit hook now sees, and one that it wrote where a link led. Its own ignore file did not count, and now has that folder read from the disk. All were right in 0.2.0.

A file that another program puts there after the submission is left out by design, even if the script waits for it. The changelog says so.

**Limits.** A database that the script has only opened counts as its own. Another computed folder is read at `init`. What the script itself opens is on the disk: to run it in the copy, as Ray does, would leave its results under `/tmp`.

**Cost.** A script that computes its `working_dir` is submitted with up to two folders that it may not use. The walk stops at the limit of size.

## Edits after a fork or a task

**Given up.** The attempt left out the comparison of versions, so that only what the script and its children were seen to change counted.

| The job makes a file in | Now | With the attempt |
|---|---|---|
| A fork or a pool, with or without a crash | Right | Right |
| A task, with or without a crash | Right | The file is missing |
| A fork's task | Right | The file is missing |

A task's write and its submitter's equal edit leave the script the same disk and the same log, and the first must count while the second must not. To raise at any such difference would fail those three jobs as well.

A second reading found this attempt and its argument sound, and did not run it again.
