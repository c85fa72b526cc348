# M7107: actor with a thread slows without end

**Found by** a tester of 0.3.0. A broken promise, with no fault: once an actor has started a thread, each call costs more than the last. The actor's constructor starts one thread, and joins it. Its method is empty. The first 2,000 calls take tens of microseconds each. After 12,000 each takes about 5 ms, and that goes on rising by about 0.45 µs with every call. An idle daemon thread or a `ThreadPoolExecutor` does the same. With no thread (the control) a call stays at about 10 µs.

**Cause.** `_worker/replay/appends.py:58` keeps every step's input stream. Beyond 2,048 each call walks them all (`:107`), to drop those that have ended. But `Work::member` (`session/work.rs:360`) ignores another step's stream on a thread that has a step of its own, so `is_recording()` is always true, and none is ever dropped. No checkpoint empties the table.

**Fix.** A step's entry goes as the step ends, or as the next one begins in a plain actor. Nothing walks the table but a library's append.

**Test.** `tests/bugs/concurrency/actor_with_a_thread_slows_without_end.py`.
