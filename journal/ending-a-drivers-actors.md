# Ending a driver's actors

**The problem.** An actor ended when nothing held it. A driver's exit gives up its holds, which ends most of its actors, but
not two that hold each other, nor one whose handle is in a retained value or a detached actor. On a shared cluster those
kept their cores. Yet a driver may also start a run and leave, so its exit alone must end nothing.

| Option | Why not |
|---|---|
| End each actor once it is idle after its driver has gone | A saved task that has yet to call it would fail |
| Wait only for what the driver itself submitted | A task may submit another and return, and an endless loop is an actor that calls itself |
| An object for the program, held by every unfinished submission | Exact, but one more hold in every task and every letter, for the main job too |
| Record on each job whose it is, and end all of a program's actors | Twelve more bytes in each job. What a detached actor makes must be spared |
| **Poll the shards, once the driver has gone and its own actors have not** | Chosen |

Only the last was built, so there are no figures to compare.

A program is over when every shard has had none of its work, in its tables or its unacknowledged letters, since an earlier
poll that all answered. Questions and answers are letters, so an answer never rests on an unsaved end of a log. The
actors that the driver made are then ended, and [those that its tasks and actors made](bugs/C19-a-tasks-actors-outlive-their-program.md).

A driver that makes all of its actors itself, if they end by themselves, costs one record and no letter. No poll is sent while the driver's shard can see
work of the program, so a submitted script costs the others nothing either. A loop that only other shards can see costs a
letter to each shard and back every eight seconds. A shard with a queue long enough to be shelved answers that it is busy.

The simulator's `orphan` scene leaves a chain of tasks behind that calls an actor at its end, and the simulator no longer kills
such actors for the engine. Ending them after one poll, whatever it says, broke P1 in 11 of 100 seeds
(`python3 crates/sim/plant_bugs.py end-actors-while-their-program-runs`).

## A driver that is merely out of touch

A driver that dies with its node cannot be told from one that is cut off, so its lease lasts for the retention period. Its actors kept their
resources for that hour, and the script, run again, waited for them in silence.

| Option | Why not |
|---|---|
| End the lease after half a minute | A laptop that slept, or a network that failed for that long, would cost a run all of its state |
| Suspend its actors once the poll above finds the program quiet | One task or actor that can never be placed keeps a program busy for ever |
| Suspend them only when another job needs the room | Kinder to actors that are slow to restore, but no shard knows both who waits and who holds |
| **Tell every shard that the driver is absent, and suspend each of its actors while it is idle** | Chosen |

Only the last was built. It costs a letter to each shard when a driver has been away for ten seconds, and another when it is back or its
lease ends. An actor is suspended as a draining node would move it, by a checkpoint between two calls, and the next call brings it back. A
placement group's owner cannot see the work in it, so the shards that have some say so every second, and it gives up its bundles after five
without. A name is not freed, since the program's remaining tasks may look it up. It is taken only by another program's claim, and `get_if_exists`
counts as one: otherwise the second run would silently go on from the first one's state.
