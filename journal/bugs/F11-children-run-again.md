# F11: pipelines, asyncio's commands and a pool's work were run again

**How it showed.** A task piped each shard through `sort` and `gzip` and removed it. Its replay ran the pipelines without their shards, and ruined the packed files in silence.
A task that submitted jobs by `asyncio.create_subprocess_shell` submitted them twice. One whose pool of processes removed what it had converted raised `FileNotFoundError`.

**Found by** [the fifth audit of ordinary programs](../audits.md#ordinary-programs).

**Cause.** A child whose pipe was handed to another, or to asyncio, counted as a server, and so was always started again. Nothing of a pool's work was recorded.

**Fix.** The children of a pipeline are logged as ended together. What asyncio read of a child is logged with its status, and a stand-in prints the same.
A piece of a pool's work is logged with its result if it wrote to a file, ran a command or sent a request, which an audit hook tells (`_worker/inputs/pools.py`).
Any other piece is run again, since later ones may need what it left in its process.

**Two holes in that fix.** A piece that changed a file and then raised was run again, and so was a pipeline whose source had failed or met a closed pipe, as in `yes | head`,
if nobody waited for that. Now the error is logged like a result, and the source's stand-in ends as it did.
The tests are `test_a_piece_that_has_changed_a_file_and_then_failed_is_not_run_again` and `test_a_pipeline_is_run_once_though_its_source_has_failed_unseen`.

**Other results.** A piece that was run again read the time afresh, or was given another process and drew other numbers, and that ended an actor (`pool_draws_other_numbers.py`).
Its result is now logged too, up to 1 MB, and a replay is given that.

**Tests.** `test_pipelines_and_the_commands_of_asyncio_are_run_once`, `test_what_a_pool_of_processes_has_changed_is_not_changed_again`, and `piped_commands` in `chaos/ordinary`.

**Cost.** A save for each such command or piece. The end of a pipeline waits up to 0.2 s for a child that nobody has waited for.

**A child that was running** was started again from its beginning. Now [each of its changes waits for a cut](../child-changes.md) that holds it (`tests/bugs/*/running_*.py`).

**Still open.** With no such cut it is started again as before, and the driver is told (`child_with_no_output_snapshots_appends_in_silence.py`). Nothing sees its stores to a map.
And a replay runs a finished command again if its files are lost, and does not know whether that makes the same ones. The driver is told (`processes/lost_command_runs_again_in_silence.py`), but not by a child, which has no session.

**`openat2` and `io_uring`** were not seen. The first is now held as `openat` is. The second is refused, as it is to the worker (`processes/child_makes_files_by_newer_calls.py`).

To log the end of an async actor's command for the call that started it was tried, and undone. Such a command then ran once, but [an actor that had read its output piece by piece died](F330-streamed-command.md).

To cut the files that its command names back to their first sizes, before it is started again, was tried. That program was then right, but a line that another process had appended meanwhile was lost.

## A finished command's files, and commands with no retries

The tester of the known issues showed both. A command with no retries now has a filter as any other has (`processes/command_with_no_retries_loses_its_file.py`).
What a command leaves on a local disk is kept in the store unless cuts have it, and a replay puts that back and does not run it (`processes/finished_command_makes_another_file.py`). That costs a copy of those files. If they exceed a step's room for inputs, it runs again as before.

## Files that are too large to keep

The bytes are gone, so the right answer is given up. The command's trace has a checksum of what it left, and a second run that makes other bytes fails the task, the call or the actor, naming the file.

**Cost.** One reading of those files, only in work with no snapshots.

## A pool's piece

It ran again if its files were lost, and nothing compared them (`processes/pools_piece_makes_another_file.py`). In work with no snapshots, what a piece has written whole on a local disk is now kept, and put back with its first result.
That would lose a file that its native code had written unseen, so it is done only if the kernel's count of its written bytes is no more than those files hold. Otherwise, or if they are too large, it runs again, and a file with another checksum fails the work.
A file that it has only appended to or updated, or that another piece has written too, is not compared.

## Given up: a command that was under way, and an answered call

Both need work with no usable snapshot. `echo tick >> out; wait` and `[ -s out ] || echo tick >> out; wait; echo tick >> out` leave the same log and disk if they die while they wait. Started again, each appends `tick`, which only the first must not.
So no rule by system calls is exact. To [raise ahead of any change that may show twice](../patches/refuse-every-repeat.diff) was tried, which for an answered call is its actor's death. One run each, through a node's death:

| The child | In a command under way | With the patch | In an answered call | With the patch |
|---|---|---|---|---|
| Appends a line | Twice, with a warning | Raises | Twice, with a warning | The actor dies |
| Writes a file and renames it | Right | Raises | Right | The actor dies |
| Removes a folder and fills it anew | Right | Raises | Right | The actor dies |
| Resumes from its own output | Right | Raises | | |

Two wrong answers became errors, and so did all five right ones. A command's repeat stays an error that `max_retries=0` asks for.

A second reading found the proof and the trial sound, and a pool's whole and renamed files right.
