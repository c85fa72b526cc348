# R540: an actor that can have no cut is replayed

**How it shows.** A threaded actor keeps a child process, and its replies hold something that no replay repeats. After a death it is dead for good.

**Found by** the author of [cuts](../state-with-outputs.md).

**Cause.** No cut holds a child, a connection, a file that is open to read and write, or a thread in the middle of a logged change to the outside. Nor is there one
while the disks are nearly full, or for an actor that has a GPU, asks for pickles or changes too much. Its outputs then go without, and it is replayed from its last checkpoint until a cut succeeds.
Whatever [L6](L6-hogwild.md), [R65](R65-calls-hand-work-to-a-threads-loop.md), [R281](R281-repr-and-id-disagree.md),
[G159](G159-executor-repeats-calls.md) and [K12](K12-library-keeps-a-locked-file.md) say of a replay is then still so.

**Narrowed.** A connection, or a change under way, no longer refuses a cut: [that is kept in reserve](../reserve-cuts.md). The same entry has four ways in which the engine refused or dropped its own cuts.

**Narrowed again.** [Thirteen more reasons are gone](../no-output-without-a-cut.md). The tests are `threads_race_in_a_large_model.py`, `scripts_threads_race.py` and `tests/recovery/test_reserve.py`.

**Still open.** What no image holds is now left out of the cut, so the job lives, but without that. For a terminal or a device no system could do better. The job's own FIFO, System V memory, POSIX timer or odd child could be held, as CRIU does.
There is still no cut:

- for an async actor that has shown no noise, while the disks are nearly full;
- with too little memory even for an image on the disk, or for one in memory if it has a secret;
- while a library's thread changes the outside and another computes with the interpreter's lock for 2 s, or a signal's handler does;
- if 128 tries in a row fail for something that should pass, such as a thread that does not stop.

A chain is also dropped if its last cut has found a thread on its way to a crash, as R863's test met in one run of nine. The open call of an actor that asks for pickles has none either, and goes on with a warning.
