# R2: one difference made a re-run apply all of its later calls twice

A task made 60 calls, its node died after 30, and the actor had 90. It was enough to log a CPU time, to walk a set of objects, or to
make one more call because a cache was cold.

**Found by** the audit of `d39d859`.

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

**Asking twice.** Three guesses were still wrong, since one request cannot show why it differs. Process state is the same in every cold process, and noise is not,
so the node now begins the step again to find out. That goes for an actor's open call too, unless the actor has threads.

| What went wrong | Now | Test |
|---|---|---|
| A warm worker had cached the logged call's key and lacked another. That one got the logged reply, and nothing refuted it | Nothing is guessed for a warm worker. The task begins again in a cold one, which asks for both | `other_keys_are_cached.py` |
| A short code that was noise looked like another row's name, and 90 of 60 were applied | The call is asked of two cold processes. If they differ it is noise, unless logged calls then come in another order | `small_noise_applies_calls_twice.py` |
| A wrong reply made the task raise before the logged call came | It is begun again. If it makes the very same call, that was no noise, and is applied | `test_a_wrong_reply_that_raises_before_the_logged_call_comes_is_taken_back` |

A subject that all of a site's logged calls share, such as a worker's count of its tasks, is ignored too. So is a rising integer that goes with other arguments, once a
cold process has begun it elsewhere. That was a worker's own count of its rows, and ten of sixty were lost: `workers_counter_shifts_calls.py`.
If it was a cold cache after all, the logged call comes, and refutes that.

Each costs one or two more attempts, as far as the first difference, and none of them is a retry.

**Children.** A child with other arguments ran anew, and its calls were applied twice (`child_with_noise_repeats_calls.py`). One that is given a handle, even in a value that its parent has put (`child_with_hidden_handle_repeats_calls.py`), has captured one
or names `get_actor` now has a call site, like a call. Any other still runs anew, so that its result agrees with its arguments ([R3](R3-result-of-another-call.md)).
To run it anew with the old child's history was rejected: that history is dropped when the child ends, in another shard.

**Native entropy and addresses** are now [noticed](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed), and a savepoint is kept ahead of the next call, so the re-run does not differ
and nothing is guessed (`stream_mixes_two_runs.py`). Each such call takes 60 ms. The other programs now take their noise from an unrecorded clock.

**Names of threads.** A task's pool tagged each call with its thread's name, which depends on a race and on how many pools the worker has had. The numbers in default names are now recorded, and a piece of
work is told the name that it first had (`inputs/thread_names.py`, and `tagged_uploads` in `make ordinary`). [R87](R87-threads-name-as-a-key.md) has the limits of that.

A clock that is read in `unrecorded` is now covered by [cuts in reserve](../reserve-cuts.md). The rest is for a task that [can have none](R540-no-cut-can-be-had.md). Only the first has been tried in code:

- A child that reaches an actor in another way, such as through another task's result, or whose code or environment has the noise (`child_with_handle_in_a_result_repeats_calls.py`).
  That result may not exist yet when the child is submitted. To suspect every result of a task that was given a handle was tried, and cured that program.
  But a child that called nobody, and had such a result and some noise, was then given its forerunner's answer: 12 of 30 were wrong, and none had been.
- Noise with so few values that it hits on a logged one by chance, where none was logged twice. It is taken for another order, and its calls are new.
- Small noise in the call of an actor that has threads, which cannot be begun again alone.

**Tests.** `tests/bugs/*/*_applies_calls_twice.py` and `cold_cache_gets_other_reply.py`; the matcher's own; `tests/recovery/test_divergence.py`.
The simulator's oracle and the chaos checker now reject any step that is applied twice, with a warning or without.

**Cost.** A worker hashes its stack at each actor call, and each `free` of a Python object looks at one counter: not measured. An event has its branch and its site, and so has a
submission: the formats changed. A step that leaves a logged call unmatched takes no more savepoints, since it might yet ask for it.

## Secrets

A task that may have read a secret now has [sealed cuts](../no-output-without-a-cut.md#secrets) (`tests/recovery/test_secrets.py`). Where their key is lost it raises, and that entry shows why no system could do better.

## An attempt to delete the guesses

After [R1403](R1403-task-inherits-from-its-worker.md)'s third fix, a node was built that gave no open step's differing call an old reply. If a logged call from the same stack was unmatched, it began a warm task again, and otherwise failed it.

Every program of R2, R3 and R9 was still right, so caches and counters rest on the guesses no more. But 18 tests in `tests/recovery/test_divergence.py` failed, out of those 76 in all. Their code differs by a marker, or by noise that it keeps from the log.
Three of them only ask in another order, or for more, from one line. No rule can tell that from other values, so without a guess one kind fails or the other is applied twice.
The manual of `9dd278cd` promises that such a task goes on, and the chaos load has such noise. So the guesses stay.

They have since been [deleted](../raising-on-divergence.md), and such a task raises.
