# K1602: a thread that had been joined made a node refuse a sound snapshot

**Found by** a whole run of the tests, in `test_an_actor_that_is_kept_as_an_image_is_replayed_from_that`. It came again twice in about 330 runs on a busy machine.

**How it showed.** `upwell replay` ended with "the restoring process has 2 threads". A worker restores in the same way. There the node would count as unfit, and the work would go to another node, or fall back on its history.

**Cause.** A worker joins its session's thread, and then checks that it has no other. But a join returns as the thread lets go of its memory, and the kernel lists it until it has had a core for the rest of its exit.

**Fix.** The check waits for any thread that is exiting (`snapshot/src/restore/mod.rs`). A capture already waited for such a thread. The one other count of threads, in `Footprint`, errs on the safe side.

**Test.** `a_restore_waits_for_a_thread_that_has_been_joined_but_has_not_gone`, whose thread is slow to exit.

**Wrong guesses.** Two other things can fail that test. [O1601](O1601-replay-before-its-recording.md) is fixed. The other took three cores that were shared with compilers: other nodes needed over ten seconds to start a worker,
so each image was dropped for lack of their word that they could restore it, and taken again. That belongs to [N970](N970-constructor-stands-still.md), and is not fixed.
