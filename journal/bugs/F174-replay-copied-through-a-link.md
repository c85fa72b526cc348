# F174: a replay copied a newer folder over an archived one

**How it showed.** A task moved a batch to an archive, by way of a link in its temporary folder. After its worker's death the next batch had been copied over it, in silence.

**Found by** programs written to test the fix for F351.

**Cause.** [That fix](F351-replay-moved-a-newer-file.md) gives a scratch target a copy of its source, and a path counted as scratch by its text alone.

**Fix.** No copy is made if the way to the target has a link in a scratch folder.

**Test.** `tests/bugs/debugging/replay_copies_through_a_link.py`.

**Cost.** If the link only leads to more scratch, the replay lacks that copy.
