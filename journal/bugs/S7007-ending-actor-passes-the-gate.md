# S7007: ending actor passes the gate

**Found by** a tester of 0.3.0. WRONG and TWICE, silently. It takes one ordinary fault: a node is cut off just as a task there lets go of an actor. Seen: a task gives a random number to a recorder actor, and returns it. The recorder then ends, and its `.bz2` archive is finished, its `MemoryHandler` is flushed, or its `atexit` handler appends. The node can save nothing just then, yet the files are written at once. The task is replayed elsewhere, with another number. Each file then has all of its lines twice, and a number that never came to pass. Right: each file has the first line and the task's result, once, as with no cut (the control).

**Cause.** `Order::ShutdownHook` calls `lead.end()` (session/src/worker.rs, `take_order`), after which the output gate never waits. The node sends that order as soon as `Record::ShutdownHook` is appended (`Effect::Dismissed`, node/src/shard/mod.rs), and not once it is saved. `ActorInstance.clean_up` (run/actors.py) then runs `atexit` handlers and closes files. A task with `max_calls=1` that keeps a `.bz2` in a global did the same, once of once, and so it did with `UPWELL_WORKERS_WAIT=1`.

**Fix.** The node sends that order only once its log is saved as far as it went then.

**Cost.** An actor's hooks begin one save later.

**Test.** `tests/bugs/steps/ending_actor_passes_the_gate.py`.
