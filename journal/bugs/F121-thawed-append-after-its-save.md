# F121: a thawed machine made the append that it had been waiting to make

**How it showed.** Eight tasks appended lines in a loop, four of them by `os.write`, and their machine froze. They were finished elsewhere. When it thawed, four or five of the files gained a line.

**Found** while writing a program for a known issue of [F1](F1-changes-made-again.md).

**Cause.** Such a loop spends most of its time waiting for the save ahead of an append. The answer lay waiting while the machine was frozen, and was believed. A bare append did look at the time, but before that wait.

**Fix.** It looks after the wait. And any change whose save has taken over half a second is saved once more, which an attempt that has been given up cannot do (`_worker/inputs/outside.py`).

**Test.** `tests/bugs/appends/thawed_task_appends_after_its_save.py`.

**Cost.** A second save for each change on a machine so crowded that one takes over half a second.

**Weighed.** A write at the logged offset would make a repeat harmless, but only where there is one writer. Nothing shows that no second will come, and its line would then be overwritten. A repeated line is the lesser harm.

**A file that is written from its beginning** waited for no save at all, so a thawed actor made up to 14 more writes over its successor's later version. After a gap of half a second such a write now waits for a save, in Python and in native code.

## A lease at each call

That left a saver's writes, and a freeze between the look and the system call. Each changing call now needs [the node's lease](../output-gate.md#the-lease), and the kernel abandons a change to a file if its thread has been stopped since the look.

**Tests.** `thawed_task_appends_in_the_act.py` and `thawed_savers_write_over_later_versions.py`.

## Stores, children, and a node that stays cut off

**A store** to a block that was open at the freeze passes no check.

| Option | Why not |
|---|---|
| A thread that closes the blocks when the lease has run out | It races with the storing thread at the thaw |
| Check as each wait ends | A loop of stores has none |
| A timer that kills the worker | A pause would become a death |
| **A timer for each thread, at the end of the lease** | Chosen. Its signal is pending at the thaw, and the handler waits (`files/protected/fence.rs`) |

A thread puts the timers off, so none fires unless the whole process has stood still. A native sleep may then end early. `thawed_loop_stores_to_a_map.py` was wrong before, and right ten times of ten afterwards.

**A child's call** was let through by an answer that had lain waiting for the supervisor. The answer now has the lease's end in it. An earlier test froze the child while it slept, and showed nothing.
With one that writes all the time, two runs of three were wrong before, and none of ten afterwards (`thawed_command_writes_over_a_later_version.py`).

**A node that no neighbour heard** took its lease after 20 s, in case it lived on through the leader alone. It now needs the leader's probes for that long. Only a unit test of the lease covers this.

**Still open.** The calls of a child that has no filter pass no check. The supervisor may also be stopped in the few instructions between its look at the clock and its answer.

## What no system can prevent

A whole machine may stop, kernel and all, after a call has entered the kernel and before its request has reached the file server. No code of ours runs between those two moments, so nothing on that machine can take the call back.
Nor can it notice a pause during which all its clocks stood still, short of asking the others before each call, which leaves the same one call. The others cannot tell that machine from a dead one, so they must go on without it, or wait for ever.
Only the file server could refuse the request, and POSIX has no way to revoke another host's access.

A recovery could give each file a new inode, which would fence a write by descriptor. But the stale call may as well be an `open` with `O_TRUNC`, a `rename` or an `unlink`, which go by the name that the program has chosen.
And a new inode would lose the lines of every other process that has the file open, after each recovery.

## A fork's stores

A worker's fork that inherits a writable map, or makes one in Python, has a fence of its own: a thread renews its timers, whose signal holds it until the lease is back (`maps/thawed_child_stores_over_a_later_value.py`).

## A command's stores

Timers do not outlast `exec`, and nothing of the engine's runs in a command. So the supervisor keeps its fence, from its held `mmap` on (`link/src/supervisor/fence.rs`).

| Option | Why, or why not |
|---|---|
| A library of the engine's in every child | Static programs would not load it |
| The supervisor stops the command while there is no lease | It serves for a node that stalls or is cut off. But a frozen supervisor may be thawed last |
| Kill it whenever the lease runs out | That is after one second, so a crowded node would use up its tasks' retries |
| **Stop it, and also have a timer kill the supervisor unless that is awake** | Chosen. The kernel then sends `SIGKILL` to the command and its worker, by pipes that have `O_ASYNC`. No process needs to run for that but the dying one |

The tests are `maps/thawed_command_stores_over_a_later_value.py` and `maps/thawed_commands_fork_stores_over_a_later_value.py`. In one trial a node was paused for 1.3 s: its command stood still for a second, and went on in the same worker.

A task with no retries is not killed, so a thaw may beat its fence. Only a command that a cut holds is fenced. Any other would be started again after a pause of the whole cluster, and repeat its changes (`maps/thawed_command_with_no_snapshot_stores.py`).
If the kernel was frozen too, the command may run for the moment that the supervisor takes to die. If the clocks stood still, no timer fires: a node that learns that it was given up kills such children first, and logs their files. No test stops the clocks.

## A command of a task with no retries

Given up. A thawed machine cannot know whether it alone was frozen until it hears from the others. If all were, the task must go on, and if not, its command must not store. So the command must be held through the thaw, alive, by something that needs no process to run.
As it is, `maps/thawed_command_with_no_retries_stores.py` was wrong in two runs of three.

| Tried | Outcome |
|---|---|
| Kill it, as other work's (`has_retries=True`) | That program is right three times of three. But a pause of all nodes for 3 s fails the task three times of three (`maps/commands_map_outlasts_its_surroundings.py`), and it is right now |
| Have the dying process's pipes send `SIGSTOP` in place of `SIGKILL`, in a model of three processes | The thaw's `SIGCONT` undoes it. The command ran on in five trials of five |
| Have the supervisor trace it, since no `SIGCONT` ends a tracer's stop, in the same model | It holds a command with one thread, five times of five. With two, the frozen tracer never passes the stop on, and the other thread stored all through the freeze. And a second tracer is refused, so no cut could be taken |

To kill it and restore it from its cut at no charge was weighed. That runs up to 8 s of the command again, with its requests, which is what `max_retries=0` forbids.

A second reading ran the two models again, and saw no fix.
