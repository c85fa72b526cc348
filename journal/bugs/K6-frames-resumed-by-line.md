# K6: frames were resumed by line number, which is not where they were

**How it showed.** A thread that waited in a `finally` went round again. A task waited on another event, or lost its context. After `savepoint()` a variable was split in two, or a stage was skipped.

**Found by** the audit of `d39d859`.

**Cause.** A pickle cannot hold a frame, so its line was begun again.

**Fix.** [Images](K4-pickle-is-trusted.md) hold threads and tasks as they are, and `savepoint()` asks for an image.

**Tests.** The five programs for K6 in `tests/bugs`.

**Cost.** As for K4.

**With pickles.** Resuming by line has been kept for an actor that [has pickles](../../docs/checkpoints.md). A frame is now saved only if the jump leads to the copy of its line in which it waits,
or to one that goes on alike, as a `while`'s does (`_worker/overlap/frames.py`). Otherwise there is no pickle just then. Of some 3,000 resumable calls in the standard library's functions with a `while` or a `finally`,
that refuses 97 on Python 3.11, all in a `finally`. The test is `pickled_thread_is_resumed_elsewhere.py`.

**What stayed open.** Such an actor's line is still begun anew, so it may wait for another object (`pickles/pickled_task_waits_on_another_object.py`), and a task loses its context.
Nothing has been tried for the context.

**A failed attempt.** No frame was saved if its line read an attribute or an item. That made the program right. But it refuses the usual `self.queue.get()` too, so few actors with a thread would have a pickle,
and an actor with a GPU has nothing else. `tests/recovery/test_threads.py` then stalled: 8 of its 29 tests had passed after a minute, in which nearly all do otherwise.

**Fix.** The object that the line would call is worked out again at each pickle, and compared with the one that it waits for (`_worker/overlap/awaited.py`). Only if they differ is there no pickle just then. So `self.queue.get()` is still saved.
A task's context variables are still lost, as [all that a pickle does not hold](K4-pickle-is-trusted.md) is.
