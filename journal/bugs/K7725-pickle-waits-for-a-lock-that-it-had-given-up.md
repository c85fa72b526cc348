# K7725: pickle waits for a lock that it had given up

**Found by** a tester. HANG. One ordinary fault: a node dies. A pickled actor holds a file's lock at its last pickle, and gives it up in a later call. Another process then takes it, and keeps it. The actor's restore waits for that lock for ever, though the actor no longer had it. Right: it answers. The control kills nothing.

**Fix.** This came from K7704's fix. A call that changes the locks of the last pickle now has a pickle with its reply.

**Left.** By reading, the restore still waits if the lock was given up in the very call that was under way.

**Test.** `tests/bugs/pickles/pickle_waits_for_a_lock_that_it_had_given_up.py`.
