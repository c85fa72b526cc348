# R863: an asyncio task can outlive the failed call that made it

**Found by** working through [unwinding](../unwinding.md). It has not been seen in a program.

**Cause.** Unwinding cancels the call, but not a task from `create_task`, which other calls may await ([R284](R284-killed-call-was-cancelled-in-its-replay.md)). If that task was the culprit, it kept crashing the actor.

**Fix.** Such a task is given one more process, and a cut is taken before it first runs there. In any later process it is cancelled as it wakes, with a warning. The second worker that unwinds a call now goes on from the cut too.

To cancel it only after a crash by the process's own doing would miss a task that takes all the memory. To keep the call open until its tasks had ended would stop its actor's checkpoints. Neither was built.

**Cost.** An innocent task of a failed call is cancelled at its actor's next death.

## A task that crashes at once

If only cuts could bring the actor back, that still died in three runs of ten. It had in seven, until a chain was no longer dropped as doomed during unwinding.
We guessed that a cut found the task between the check and the crash. A trace of every cut showed another cause.

**Cause.** The cut ahead of the task's run is kept in reserve. So the second of the three workers replayed, differed, and turned to that cut. The third drops the chain.

**Fix.** The second worker now takes the reserve at once (`store/src/tables/unwinding.rs`).

The guess was a bug too: a coroutine that makes a blocking call and then crashes is always cut between the two, and has no `await` left at which to be cancelled.
A process that has crashed again now raises `CancelledError` at such a coroutine's next instruction. The first restore does not, since an innocent task would be left half way through a step.
A cut inside a long native call that ends in a crash is still beyond help, which is part of [R540](R540-no-cut-can-be-had.md).

**Tests.** `test_a_task_that_outlives_its_failed_call_is_cancelled_once_it_has_crashed_again` and the next, in `tests/recovery/test_unwinding.py`.

## The test still failed now and then

**Found by** a whole run of the tests. It came again once in about 800 runs on a busy machine, and that run's stacks showed another bug: the constructor's replay never began, and the event loop asked for a turn without end.

**Cause.** If a failed call is left out of a replay, so are the turns of any thread that does not exist when its turn comes: that call would have started it.
The monitor judged so from the moment that it started, just before the engine makes the actor's loops. When it won that race, it struck out the loop's turns, but the loop kept its own list of them.
So any async actor could hang after a call had used up its retries. Threads that a pickle brings back were open to the same race.

**Fix.** Nothing is judged missing until some logical thread has asked for a turn, and struck turns leave both lists.

**Test.** `test_a_loop_that_is_slow_to_be_made_is_not_taken_for_a_thread_of_the_failed_call` holds the loop up. Without the fix it hangs with the same stack.
