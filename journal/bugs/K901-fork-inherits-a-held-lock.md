# K901: a child waited for ever as it ended

**How it showed.** A restored `multiprocessing` child never ended, once in about 150 recoveries on crowded cores.

**Found by** a short form of [F85](F85-children-that-share-a-queue.md)'s program.

**Cause.** The worker notes each of its children's changes on a thread that does not hold the interpreter. A child that was forked just then had that thread's locks, held by nobody, and asked for them as it ended.
For the list of own files it waited for ever. For the pending notes it yielded 100,000 times, each of which may cost a time slice on crowded cores. No restore is needed for either.

That one run left no stack, so this is the only cause that was found, and is not proved to have been its cause. Some 75 rounds of the program, with two kills each, did not hang.
But of forks beside a command that kept making files, 3 of 125 waited for the first lock. Beside one that kept writing, 1 of 274 spun on the second.

**Fix.** A fork replaces any of those locks that it finds held (`files/forks.rs`). To take them all ahead of the fork is the usual cure. But the net may have that very fork wait for a cut or a restore, which needs them.

**A wrong guess.** A child syncs its files as it ends, on a thread with descriptors of its own, which a restore did not know of. Some 40 kills of a child that did nothing else caused no hang.
But that thread would close one of its process's descriptors, so a child is now not held while it has one.

**Test.** `tests/bugs/processes/fork_inherits_a_held_lock.py`.

**Cost.** Such a fork may know of none of its parent's own files, as one that was spawned does not.
