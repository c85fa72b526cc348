# R10: a task's only retry was fed the input that had killed it

**How it showed.** With `max_retries=1`, one bad HTTP answer crashed the worker twice, though the server's next answer was good.

**Found by** the audit of `d39d859`.

**Cause.** Inputs were drawn afresh only after two or three crashes, and each used a retry.

**Fix.** Exact re-runs of code that ended itself cost no retry, so each retry that is paid for has fresh inputs. See [A2](A2-kills-redraw-inputs.md).

**Tests.** `tests/bugs/steps/retry_is_given_fatal_input.py`, and the marker's test in `tests/test_crashes.py`.

Four kinds of retry were still given the fatal input, and with no limit on retries they went on for ever.

| Whose | Fix | Test |
|---|---|---|
| An actor's call that had read it before a call of its own | It forgets as a task does. If it then asks for other calls in place of the logged ones, it fails alone | `test_so_does_a_call_whose_marker_is_older…` in `tests/test_crashes.py` |
| One that had drawn it from its actor's global generators, which were seeded before the call | They are seeded afresh when it forgets | `tests/bugs/randomness/call_draws_the_fatal_number_again.py` |
| A step whose savepoint held it | It falls back behind its savepoints. Doing that work again is no progress, so one that always crashes still ends | `tests/bugs/steps/savepoint_holds_a_fatal_input.py` |
| A task with no last retry, which changed a file after its last call | It forgets the rest after ten | `test_a_task_with_endless_retries…` |

**Markers.** A step forgot all or nothing. So one whose logged call held a time failed once it had forgotten (`retry_has_another_timestamp.py`), and an async call, which may forget
nothing that others have seen, never got past its crash (`async_call_is_given_fatal_input.py`). To take the new call for the old was tried: a task then paid one amount and returned another.

Now a worker notes when its step's latest change is to a file that it had just looked at (`_worker/inputs/markers.py`), and says so with each save. After the exact re-runs, one more finds that
file as it is, and all else as it was. That is free until it changes anything, and is then a retry. The test is `test_code_that_is_shown_its_marker_repeats_no_call_and_no_write`.

**Counts.** A folder that it has listed and then changed once is a marker too, and so is a file to which it has added one line, just before or after it looked at that
(`task_counts_its_attempts_in_a_folder.py`). A task that does so for another reason, and dies of an earlier input, uses up retries in vain until its last.

What stayed open: a step that has no such marker forgets all or nothing, as in [F3](F3-own-changes.md). So does one that changes another file and then makes a call after its marker. And an overlapping call forgets only what it read after its last call.
A savepoint whose history was too large to keep cannot be gone back from.
`tests/bugs/steps/task_counts_its_attempts_and_logs.py` shows the second. To show such a step its marker, and keep what it had logged since, was tried.
That program then got past its crash, but one that appended a row for each attempt lost its second row, with no warning: writes are matched by their place.

**Cost.** Up to four more attempts for each retry. `Op::Inputs`, `Reply::Replay` and a step have new flags.

**A call after a followed marker.** Such a task is now shown its marker too. It keeps its clocks and its entropy, so its calls are the same, and does each later change anew, so no row is lost. The driver is told.
`task_counts_its_attempts_and_logs.py` is right. To take a differing call as a new one [was tried, and paid twice](../unknown-outcomes.md). A step that has no marker still forgets all or nothing, and fails if its calls then differ.
