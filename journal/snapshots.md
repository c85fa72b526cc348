# Snapshots and savepoints in the engine

This entry is about when the engine takes an image of a process, and how a job comes back from one.

## The problem

Old actors came back in seconds only if they pickled and their methods returned. Both of the real trainers that we tried were of another kind.
One holds a `mujoco.MjSpec`, and a death after 55 s stalled it for 22 s. The other's actors each run one `while` loop, so recovery took as long as
the run so far, while `upwell list actors` said that there was nothing to replay.
