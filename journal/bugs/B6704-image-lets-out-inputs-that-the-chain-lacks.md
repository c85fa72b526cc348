# B6704: a savepoint let out draws that the last output snapshot lacked

**Found by** [the last promise check](../audits.md), once. A submitted script printed three draws, every node lost power, and the recovery printed and returned three others.

**Cause.** Once a script has drawn natively and printed, its outputs wait for output snapshots. Ahead of an image the worker took one only if something was held. Inputs that were still in the worker's own log did not count.
The image's beginning then took those inputs into the shard's log, with the prints that waited behind them. Until the image was kept, a recovery went on from the older output snapshot, and drew again.

**Fix.** With unsent inputs, an output snapshot is taken ahead of the image (`Gate::settle`). That costs one more delta for each savepoint of such work, and was not timed.

**Test.** `tests/recovery/test_scripts_prints.py`. Its native cases showed two values for one draw in one run of two before the fix, and in none of nine after it.
That this was the check's own failure is inferred: it has the same signs, but its record does not say whether a savepoint was under way.

**Wrong guesses.** That prints wait for a weaker mark of the log, which is so only with `memory` durability. That a replay discarded its inputs' tail.

**A second reading** ran 18 other scripts through kills, and no draw changed. It saw that the fix missed a chain whose first snapshot still awaited its verdict. That is mended, with no test of its own.

**Left.**

- By reading, another thread could draw between that output snapshot and the image, and show the draw before the image was kept. So could any, if that output snapshot was declined. Prints are now held from an image's beginning until the next output snapshot, and so are the last lines that a script relays ahead of it. Neither case was reproduced, so this has no test of its own.
- A script that has had no output snapshot yet does not hold those last lines.
- With too little memory for a snapshot, the wait ahead of an image may last a minute.
- The same check had a script with native draws raise `NondeterminismError` in its recovery. That is not traced.
- The test first had four kills, and its native cases then often ended with status 1, before the fix and after it. That was [S7210](S7210-snapshots-were-no-progress.md), and it has four again.
