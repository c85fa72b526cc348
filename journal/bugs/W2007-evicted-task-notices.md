# W2007: an evicted task saw its gauges fall

**Found by** the tester of the operator's tools.

**How it showed.** With no fault, a task had another worker's ID after a long wait, and `os.times()` had run backwards.

**Cause.** Its first reading was replayed, and the next was of its new process.

**Fix.** A task that has read a gauge, or its worker's ID, keeps its process.

**Test.** `test_a_task_keeps_its_process_if_anyone_could_tell_that_it_had_gone` in `tests/test_dormancy.py`.

**Cost.** Thousands of such tasks that wait can exhaust a machine, as in [C5](C5-one-task-to-a-process.md).
