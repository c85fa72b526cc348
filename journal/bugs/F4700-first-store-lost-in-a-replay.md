# F4700: a threaded actor's first store to a map was lost in a replay

**Found by** the promise check (seed 5805). An actor's two calls each forked a child that stored a line to a map. Both were answered, and the file had only the second line. The last release has it too.

**Cause.** A replay of an actor with threads or coroutines took it that all the stores of its logged turns were in the file, and so made the map private until the last of those turns (`_spare_files` in `effects/files/maps.py`).
But a fork stores only once a cut holds it, and its parent does not wait for that. So other turns can enter the log first, with a cut that is kept in reserve. The replay then made that fork again with the private map, and nothing ever stored to the file.

**Fix.** The script of turns has an entry behind the first cut that may let a store through, or ahead of the first turn that has no cuts. Without that entry nothing has been stored, so the turns of open calls and of the actor's own threads have the file itself. An answered call's stay private.
An anchor's name says that its script has such entries, so one of the last release is replayed as before.

| Weighed, and not built | Why not |
|---|---|
| A cut ahead of each fork | It doubles what such a fork costs |
| The file itself for every open call | Where no cut can be restored, all that an actor's own threads had stored would be stored again |
| The entry ahead of the cut | Another thread's logged change can take it into the log with no cut, which leaves the same hole |

**Test.** `maps/first_store_of_a_threaded_actor_is_lost.py` lost the store in two runs of two, here and in the last release. Twenty kills at random moments had not: the child must be slow to start, and the cut in reserve.

**Left.** A replay that follows stores, since no cut could be restored, cannot know whether a fork that was under way had stored. It warns, as before.
