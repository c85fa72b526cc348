# R540: an actor that can have no cut is replayed

**How it shows.** A threaded actor keeps a child process, and its replies hold something that no replay repeats. After a death it is dead for good.

**Found by** the author of [cuts](../state-with-outputs.md).

**Cause.** No cut holds a child, a connection, a file that is open to read and write, or a thread in the middle of a logged change to the outside. Nor is there one
while the disks are nearly full, or for an actor that has a GPU, asks for pickles or changes too much. Its outputs then go without, and it is replayed from its last checkpoint until a cut succeeds.
Whatever [L6](L6-hogwild.md), [R65](R65-calls-hand-work-to-a-threads-loop.md), [R281](R281-repr-and-id-disagree.md),
[G159](G159-executor-repeats-calls.md) and [K12](K12-library-keeps-a-locked-file.md) say of a replay is then still so.

**Still open.** `tests/bugs/reruns/threads_race_beside_a_child.py` shows it. To hold outputs back until there can be a cut would hang every actor that keeps a child or a connection, most of which replay well.
