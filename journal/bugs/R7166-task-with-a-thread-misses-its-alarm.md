# R7166: task with a thread misses its alarm

**Found by** a tester of 0.3.0. HANG; no fault. A task limits a wait for its pool's thread by `signal.setitimer`. Some of the alarms are not handled until the wait ends by itself, so a wait with no timeout never ends. Right: every one is handled at once. With `--control` the same function runs in the driver.

**Cause.** From a task's first thread on, its waits for locks are made in slices of 0.1 s (crates/recorder/src/task_turns/waits.rs:152). A signal that comes between two slices, as while the thread waits for the interpreter, interrupts none, and that loop never runs pending handlers. That is from reading. It missed 18 of 30 in one run. 0.2.0, which has no slices, missed 2, so there is a second cause. A cancellation is spared, since it is signalled again.

**Fix.** Pending handlers run between two slices, so an alarm is 0.1 s late at most. That also covers a signal which comes just before a slice begins, which may be what 0.2.0 missed.

**Test.** `tests/bugs/concurrency/task_with_a_thread_misses_its_alarm.py`.
