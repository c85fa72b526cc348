# C1405: a replay's `cancel` interrupted a task again, if another step had cancelled it since

**Found by** the tester of the listed bugs, from a limit in [C147](C147-replay-cancelled-again.md).

**How it showed.** Two tasks had each cancelled a third, which was now saving its work. The first one's node died, and its replay ended the save.

**Cause.** Only the latest cancellation's serial was remembered.

**Fix.** The node remembers every step's serial that it has passed on to the running task (`execution/interruptions.rs`). That needs no record, since the worker ends with its node.

**Test.** `steps/replayed_cancel_interrupts_a_save.py`.

**Cost.** None.
