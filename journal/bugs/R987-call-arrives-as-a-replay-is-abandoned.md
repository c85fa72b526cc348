# R987: a call that arrived as a replay was abandoned never ran

**How it showed.** A threaded actor with `on_divergence="warn"` gave its warning, and then answered no call.

**Found by** one run of `test_a_replay_that_cannot_follow_its_turns_names_the_method[warn]`, with five times as many runnable threads as cores. It did not recur in 408 tries.

**Cause.** The stacks showed a call waiting for its turn on the pool's second thread, and nobody who could have that turn. So the call had arrived while the replayed one was ending.
To abandon a replay goes through all logical threads, under a mutex. A new one added itself to that dictionary without the mutex. The loop then raised, the pool's future swallowed the error, and the turn was never given up.
That was worked out by reading. A pause of two seconds inside the loop then brought the hang about at once.

**Fix.** Logical threads are added and removed under the mutex.

**Test.** `tests/bugs/replay/call_arrives_as_a_replay_is_abandoned.py`.
