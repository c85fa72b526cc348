# B6100: a replay in a warm worker differs with no warning

**Fixed.**

**How it shows.** A task with `on_divergence="warn"` loses its node, and is replayed in a worker that has run other tasks. It makes a call with other values than at first, is given the first call's ref, and goes on. Its driver is not warned.

**Found by** `upwell-sim --gates`, at seed 1574 of the first 2,000.

**Cause.** Such a difference may come from what other tasks left in the worker, so the node puts off the warning and means to try a cold one. But it answered the call all the same, and a process is ended only for a request that has no answer.

**Fix.** `Replay::consult` gives no answer once the attempt must end.

**Test.** `a_task_that_goes_on_with_other_values_in_a_warm_worker_is_warned_of_too`, among the simulator's hard cases.
