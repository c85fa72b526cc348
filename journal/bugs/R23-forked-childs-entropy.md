# R23: an actor that talked to a forked child did not come back

**How it showed.** One that stepped Gymnasium's `AsyncVectorEnv` died of its replay. One that kept only its end of a `multiprocessing.Pipe` came back with a closed pipe and no child.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A child's global generators were seeded from the record, but its `os.urandom` was the kernel's, and so was each new generator. And a pipe's end pickles as the number of its descriptor, so the checkpoint seemed whole.

**Fix.** A forked child's entropy is derived, by SHAKE-256, from the seed that is recorded for its fork. A checkpoint refuses a pipe's end, so the actor is replayed, and its child is started again and sent the same.

**Test.** `tests/bugs/processes/forked_child_draws_other_numbers.py`.

**Cost.** Whoever can read the log can work out a key that such a child drew. A child's clocks are still not recorded, nor the entropy of one that is spawned.
