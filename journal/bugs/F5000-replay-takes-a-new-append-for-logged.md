# F5000: a replay took a new append for logged

**How it showed.** An actor kept a bare descriptor open for appending. A later call appended over a thousand lines, and lost its worker. One line was then missing, just where the replay had caught up. No release has it.

**Found by** reading, on the way to making [deferred appends](../node-appends.md) native.

**Cause.** One append in 1,024 is waited for, and its entry has the handle's total of bytes. If the call's first append had been deferred, that was counted twice. The replay then believed that the log had one line more than it did.

**Fix.** The total is worked out before the line is added to it, as it is for every other write.

**Tests.** `appends/recovered_actor_leaves_out_an_append.py`.
