# R2: one difference made a re-run apply all of its later calls twice

A task made 60 calls, its node died after 30, and the actor had 90. It was enough to log a CPU time, to walk a set of objects, or to
make one more call because a cache was cold.

**Cause.** A request was compared only with the next one in the history, and a mismatch dropped all the rest.

**Fix.** `execution/matcher.rs`, and two kinds of difference removed at their source.

- A history only grows. A request is matched by its digest, at any position, first among its own branch's and then among the others'.
- An actor's call or creation that matches nothing takes the place of the oldest unmatched one from its *call site*: the same actor, method
  and stack. The driver is warned. This is a guess: a call with another value in it looks just like a new one that has come early.
  So it is not made once the site's calls have been seen out of order, nor where several branches loop at one site.
- Actor, method and stack alone were not enough. A cache that a worker fills key by key asks for more keys when it is cold, all from one line, and the first got another key's reply.
  So both calls must also have the same *subject*: the first small integer among their arguments, or else their short strings. Where a site has made one call twice, as
  `step(action)` does, its subjects name no rows and are ignored. The price is that a lone small integer which is noise, and never recurs, makes a call new.
- CPU clocks, the PID, the host and the node are recorded. A busy loop's readings are estimated between true ones 250 µs apart (`inputs/pace.rs`),
  so the log holds only counts of them.
- Instances of the program's classes are hashed by a number that is drawn as an input is. It is kept beside the object, and dropped when Python's allocator
  frees that. A weak reference would not do: it is cleared before a cycle's finalizers run, and a class with slots has none.

A piece of a pool's work that has repeated all of its own calls does not take another's answer to a call that many make, such as `counter.next()`.
If any branch could, two pieces that had recorded their numbers would exchange them.

**A guess can be refuted.** A cold cache whose keys were paths gave each key another's reply, and a cold worker's one `counter.next()` took the first row's number.
In both the re-run soon makes the very call whose place was taken. The node then ends that worker, whose cache holds wrong replies, and begins the task again
with no guess at that stack. Noise may hit on a logged value by chance, so only a site's first guess is refuted by that alone.
The tests are `cold_cache_with_long_keys.py` and `cold_worker_shifts_equal_calls.py`. The cost is one more attempt for each such stack, and the first warning stands.

A re-run that had made more calls than were logged counted as caught up, and seeded its generators afresh, though logged calls were yet to come.
One that has differed now keeps its streams: `cold_cache_changes_random_numbers.py`.

Still open: a child task whose arguments differ runs anew, and its own calls are new (`child_with_noise_repeats_calls.py`). A lone short string or small integer
that is noise makes a call new (`small_noise_applies_calls_twice.py`). And a wrong guess stands if the logged call never comes, or its site has made one call twice. All are warned of.

**Tests.** `tests/bugs/reruns/*_applies_calls_twice.py` and `cold_cache_gets_other_reply.py`; the matcher's own; `tests/recovery/test_divergence.py`.
The simulator's oracle and the chaos checker now reject any step that is applied twice, with a warning or without.

**Cost.** A worker hashes its stack at each actor call, and each `free` of a Python object looks at one counter: not measured. An event has its branch and its site, and so has a
submission: the formats changed. A step that leaves a logged call unmatched takes no more savepoints, since it might yet ask for it.
