# Pausing a job at an error, and mending it

**The problem.** An `AttributeError` at update 15 ended a job and its actors, though a dead machine would not have.

## Where to pause

| Option | Why not |
|---|---|
| In the script's `get`, when nothing on its stack would catch the error, and then submit the call again | By then the actor has run later calls, and others have inherited the error through their arguments. In `examples/ppo`, the weights of an update that never happened would have been sent out. The new call would also take another place in its caller's order |
| Replay the script from its start with the new code | Its history is dropped at each savepoint |
| **In the step that has raised, before it has a result** | Chosen, as Temporal and Restate do. Nothing else has seen the error, the call keeps its place, and a retry is the same step going on, as with `retry_exceptions` |

Only the last was built. Its price is that a step cannot know whether its caller would catch the error. So `upwell submit` reads the source for each `try` that gets results and neither raises again nor exits. An error of a class that it names goes through, from the functions that it names,
or from any if it names none. A wrong guess changes no answer: the job pauses in vain and `--raise` ends that, or the script pauses in the step's place. Having each waiting `get` report its handlers would still miss `wait` followed by `get`.

The failed attempt is not undone. To leave it out would take a restore and a replay of the actor, and could not take back the calls that it had made.

## How edits reach processes

Pauses and answers are notes among the driver's [sources](a-job-keeps-its-code.md), where the first with a key stands. So nothing new is stored, and of two people who answer at once, one is refused.

A call to each actor would never reach one that loops, or a task's worker. So each step asks how many answers there are, as it begins and after each `get` or `wait`, and records that. A process believes its last answer for two seconds, and a resumed step waits as long, so all that follows it has the edit.
A replay takes each edit at the same point, a pickled actor takes them again at its next call, and a task that had none is not replayed on a worker that has some. The result of a deterministic task that had an edit is copied, since its lineage has the old code.
The asking goes to one shard, at half a question a second for each busy worker. That suits hundreds of workers, and not tens of thousands.

Functions get their new code in place, by what [`upwell replay`](replay-under-a-debugger.md) uses. The script tells which of its functions it has waited in, and an edit of any of those is refused, since a running frame keeps its code.

## An error in the script

Half of a training loop is in its script: the logging, the schedule, the reading of results. At first an error there could only be looked at, since the frames had unwound.

| Option | Why not |
|---|---|
| Go on from the traceback's frames | Their iterators went with the value stack, and each `with` and `finally` has run: the log is closed |
| Restore the last image, and replay with the new code | The running frames come back with the old code, and the edit would change calls that have been answered |
| A tracer that jumps | Python allows no jump from an exception, and the frame keeps its code |
| **Compile the script so that a function can be handed over** | Chosen. It needs no knowledge of bytecode, and the same rewriting runs on Python 3.10 to 3.14 |

With `--pause-on-error`, the script's own statements and each of the user's functions that submits, gets or waits have a handler around each statement. Their variables are cells, each loop's iterator is a variable, and each `with` is an `ExitStack`. The handler pauses before anything has unwound.
Given an answer, it compiles *the rest of the function* from the edited source, as a closure over the same cells, so functions that the old frame has made still share its variables. The old frame then leaves without running its exits, and calls the rest.

Other functions unwind as usual, and the statement that called them begins again. That keeps pauses out of what Python itself catches, as in `hasattr`, and keeps a tight loop's variables fast.
No statement begins again if the error has come through a function that had waited, or through a generator: `Trainer().fit()` would begin the training anew. The first version did that with a module of a `working_dir`, which it had not rewritten.

`tests/test_reentry.py` fails each statement of a program of nested loops, `with`s and closures in turn, and compares all that it does with a run that has no error.

### A statement that had half run

At first the statement was begun again whole. So after the typo in `print(ray.get(learner.update.remote(batch))["los"])` was mended, the batch was learnt twice, with no word of it.

| Option | Why not |
|---|---|
| Refuse if the statement has made a call | The commonest mend would have no exact way on |
| Keep the value of every call that has returned | A helper that returned the wrong thing could not be mended, and each large temporary would live to the statement's end |
| **Keep those that submit, wait or take an item, by their text; refuse the other repeats that can be seen** | Chosen |

A kept value serves once, and only in the statements that stand for the failed one: a first draft offered it to the whole block, where a later call with the same text would have had stale weights. A ref that has failed is not kept.
Refused are a comprehension that has submitted or read an iterator in part, a function of another module that has waited, a call whose text was edited, and a statement that was moved past the script's place in a loop. A plain helper that had changed something before it raised does so again, as an actor's call does.

The same reading found three faults of the handover. An inner function took over the `with` of the one around it, which then never exited. A second handover lost `self` for `super()`. A generator stayed open after an error had left its loop.

A second reader found more that was silently done twice, since effects were known only by the name of a call:

| The statement | What was lost or repeated | Now |
|---|---|---|
| `queue.get()["rewrd"]`, `file.read().splt()`, `(step := step + 1)` | An item; all of the text; a step | Kept |
| `list(map(f.remote, seeds))`, a lambda that submits, `pool.map(f, seeds)` | Every task | Refused |
| `report(actor.stream.remote())`, which raises halfway | The kept stream lacked the items that had been read | Refused |
| An iterator in an attribute, given by keyword, or unpacked; a file given to `pickle.load` | The items that had been read | Refused |

It is still a list of names and kinds. A counter of submissions around each call would be exact for those, but the rewritten code may name nothing of Upwell's, and no counter sees a queue or a file. A helper of the user's that takes an item under another name is run again.

**Left out.** A function that calls the one which has raised keeps its code, so an edit to it is refused. So is an edit to the script's loop while it is a *call* that has paused. A library that would have caught the error, as one that retries does, is not seen, and the job pauses in vain.

## What its first user met

| Seen | Cause, and cure |
|---|---|
| `get(timeout=4)` of a paused call ended the script | A timeout during which the job was paused now begins again |
| A task that nobody read was paused as its job ended, and kept its core for good | The job's shard leaves a note of the end, and the error goes through |
| An actor's second thread ran the old code, 7 times of 9 on a crowded machine | The edits counted as taken while the first was still applying them |
| An answer that came while the step was being recovered was lost | The replay counted the answers afresh. The count is now an input |
| `--reload` of one line took 6.9 s of CPU time in a project of 300 modules, and 51 s with 3,000 | It parsed every module, to look for uses of edited variables. Now only those that have such a word |

**What it costs.** In one run on a crowded machine, `resume --reload` took 0.76 s of CPU time for 20 modules of 50 functions, and 1.28 s for 200. The job had ended 2.6 s later in both. With `--pause-on-error` an empty call took its worker 241 and 356 µs in two runs, and without it 232 and 351.
