# R1908: work that leaves a marker and crashes lost all its cuts

**Found by** the testers of the fix for [O1615](O1615-report-loses-a-callbacks-lines.md). It is what that fix left, and each program failed before it too.

**How it showed.** A task that had drawn natively returned a key that its actor never got, a threaded actor died, and a task's rows differed from its result. Each was warned.

**Causes.** We guessed the first. A log of the node's records showed the other.

| Cause | Fix |
|---|---|
| A cut that let go of a ref made no waypoint, since the chain then gave up that hold. The first cut after a call nearly always does | While a step runs, a quiet cut only adds holds. The spare ones go with the next call, item, reply, checkpoint or base |
| The crashes of restored processes used up the exact replays. The chain was then dropped so that a replay could see its marker, though every replay had differed | At that point a chain with waypoints is put in retreat instead. It goes once a replay has come to the crash |

**Tried, and undone.** A process that has gone back is taken to have got further if it sends one cut more, which may be only timing. We gave that some slack. A tester then showed that a second marker soon after the first passed for the same crash, and that a row between them was silently written twice.

**Rejected.** To store each waypoint's holds. The history holds the same objects until the next checkpoint, so to keep them in the chain costs nothing, and needs no new format.

**Tests.** `second_marker_mixes_two_runs.py`, `marker_kills_a_threaded_actor.py` and `crash_at_a_marker_leaves_a_lost_runs_row.py`, in `tests/bugs`.

**Cost.** Such work may die once more before it sees its marker. A chain may hold its previous base for longer.

**What is left** is listed under [R540](R540-no-cut-can-be-had.md): a new base ends the waypoints, and one may fall between the look at a marker and the crash.

**Still open.** With the slack undone, a warm task with two markers lost its chain in one round, and had no answer after 40 s in another, at a load of 130. Neither was traced. So the three programs stay expected failures, though they now mostly pass.

Both have since been traced, to [R2600](R2600-idle-cut-passed-for-progress.md) and [R2601](R2601-base-rested-on-a-freed-image.md). One more way is open: a waypoint may lie between the look at a marker and its making, which then raises `FileExistsError`.

A threaded actor with one marker for each call, in `tests/interception/test_waypoints.py`, crashed 20 to 60 times and then died, in 10 runs of 24 at a load of about 100. That was not traced.

## Closed

None of the three programs is right on 0.2.0 (two runs each). A sleep of 0.2 s between the look and the `mkdir` gave `FileExistsError` every time, in a task, a threaded actor and an async one.

| Cause | Fix |
|---|---|
| The cut that follows a change is taken lazily, and may fall between the next look and its change | If a change fails on a path that the step knows only from before its restore, the worker says so (`Op::StaleLook`). A chain that has gone back then goes one further. One that has not is left alone, since a stranger may have made the file |
| Such idle cuts counted as progress, and pushed useful waypoints off the list | Progress is now the count of cuts that a thread has waited for. Between two of those at most two waypoints are kept |
| A new base ended the waypoints | It waits for the next call, item or reply, until the chain is three times as long as usual |

**Rejected.** To make no waypoint of an idle cut. It is the best place to go back to after a command or a commit, and another thread's change can still fall after a look.

The threaded actor's death under load was not seen again, before these changes or after: three copies of its test on one core passed before them. The last two rows are its likely causes, by reading.
`crash_once_slowly` in `tests/interception/test_waypoints.py` shows the first. Native code that looks and then makes its marker is not followed, and may still be told `EEXIST`.
