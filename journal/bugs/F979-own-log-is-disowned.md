# F979: an actor took its own append for another's

**How it showed.** An actor appended to a file on its machine's own disk and ran `git commit`. After the machine's death the repository had other commits than the replies had named.

**Found by** running new programs through the deaths of machines with disks of their own.

**Cause.** A log that is longer than what the work item has added is taken to be shared, and is no longer carried. An append was counted only after its save, and that save may take a cut.
So any work item with cuts disowned its logs. No other machine could then restore the cut, and a replay ran each command again, since its files were lost.

**A wrong guess.** That it took a restore, after which the file has what the last attempt had added. Allowing for that changed nothing. It is kept, since by the code that is a second way.

**Fix.** An append counts from before it is made. A child's appends are counted after the look at the file, and not only before it.

**Test.** `tests/bugs/appends/actor_disowns_its_own_log.py`.

**Cost.** After a restore, a log that others do share is disowned only once they have added to it again.

A log that is truly shared can still send a work item back to a replay, whose [commands may make other files](F11-children-run-again.md).
