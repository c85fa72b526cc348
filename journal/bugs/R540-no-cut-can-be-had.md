# R540: an actor that can have no cut is replayed

**How it shows.** A threaded actor keeps a child process, and its replies hold something that no replay repeats. After a death it is dead for good.

**Found by** the author of [cuts](../state-with-outputs.md).

**Cause.** No cut holds a child, a connection, a file that is open to read and write, or a thread in the middle of a logged change to the outside. Nor is there one
while the disks are nearly full, or for an actor that has a GPU, asks for pickles or changes too much. Its outputs then go without, and it is replayed from its last checkpoint until a cut succeeds.
Whatever [L6](L6-hogwild.md), [R65](R65-calls-hand-work-to-a-threads-loop.md), [R281](R281-repr-and-id-disagree.md),
[G159](G159-executor-repeats-calls.md) and [K12](K12-library-keeps-a-locked-file.md) say of a replay is then still so.

**Narrowed.** A connection, or a change under way, no longer refuses a cut: [that is kept in reserve](../reserve-cuts.md). The same entry has four ways in which the engine refused or dropped its own cuts.

**Still open** for whatever no cut holds. To hold outputs back until there can be one would hang such an actor, and most replay well.
