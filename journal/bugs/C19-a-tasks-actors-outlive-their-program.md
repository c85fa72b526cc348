# C19: actors that a task made may outlive their program

**How it shows.** A task makes two actors that hold each other, or pickles a handle. After the program has ended they keep their cores, for good or for
the retention period, and the next program waits. `upwell list actors` shows them, and `upwell.kill` ends them.

**Cause.** [Only the actors that the driver made](../ending-a-drivers-actors.md) are ended when its program is over. The others end with their last handle.

Still open: `tests/bugs/calls/tasks_actors_outlive_their_program.py` shows it. A driver's shard does not hear of the actors that its tasks make, so it would have
to poll every shard after every program, and each would end its own. That was not built.
