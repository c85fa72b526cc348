# C19: actors that a task made outlived their program

**How it showed.** A task made two actors that held each other, or pickled a handle. After the program had ended they kept their cores, for good or for
the retention period, and the next program waited.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [Only the actors that the driver made](../ending-a-drivers-actors.md) were ended when its program was over. A driver's shard did not hear of the others.

**Fix.** Each shard lists the actors that a program's steps make there, and tells the driver's shard at the first. Such a program is always polled once
its driver has gone, and when it is over each shard ends its own. What descends from a detached actor is spared. So is what descends from another
program's actor, since a call lends its driver to whatever it makes, and `upwell stop` now spares that too. Those end with their last handle, as before,
and so do the actors that a thread makes after its task has returned.

**Test.** `tests/bugs/objects/tasks_actors_outlive_their_program.py`.

**Cost.** One letter for each shard on which a program's steps make actors, and at least two polls of every shard after such a program. Not measured.
Format: `Word::Scattered`, `Word::Over` and two tables.
