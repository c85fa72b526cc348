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

A call to each actor would never reach one that loops, or a task's worker. So each step asks how many answers there are, as it begins and after each `get` or `wait`, and records that. A process believes its last answer for two seconds, and the first to hear of an edit waits as long, so all that follows from it has the edit.
A replay takes each edit at the same point, a pickled actor takes them before its code is loaded, and a task that had none is not replayed on a worker that has some. The result of a deterministic task that had an edit is copied, since its lineage has the old code.
The asking goes to one shard, at half a question a second for each busy worker. That suits hundreds of workers, and not tens of thousands.

Functions get their new code in place, by what [`upwell replay`](replay-under-a-debugger.md) uses. The script tells which of its functions it has waited in, and an edit of any of those is refused, since a running frame keeps its code.

## Which edits are carried over

0.3.0 patched whatever it was given, and refused what was on a list. Testers wrote 25 programs against it, and in 14 the job went on with a wrong answer or lost state, mostly in silence: a jitted loss, a default, a child process, a lambda with another's code.

| Option | Why not |
|---|---|
| Add those to the list | The next library's wrapper would be missed in turn |
| Ask each process what it holds, and commit in two phases | It is exact for closures, but a busy actor would not answer, and no process knows what a number was computed from |
| Clear the caches of JAX and `functools` | Another list. A cache may also hold the only copy of some state |
| **Accept the kinds that are exact, by the source, and follow each edited name to its users** | Chosen. The others were not built |

`carrying_over.py` has the kinds. `uses.py`, which `upwell replay` asks too, walks back from an edited name through callers, aliases and functions that return it. The edit is refused if that ends at an import, a constructor, a wrapper that is not known to be transparent, or a process that takes no edits. A method of an unknown object is taken for any method of that name, so a doubt is a refusal. Only the files that have a word on the way are parsed.
Processes note just what the source cannot show: which of the script's functions may be running, which of its globals exist, and that there is a child or a detached actor.

**The price** is false refusals, for which there is `--force`. With a `DataLoader`'s workers, any method of a plain class is refused. So is all that a jitted function calls.

**What the source hides.** A constructor may reach a method with no name in the source, as `model(x)` does `forward`. An edit of that is applied, and what the old one had given stays ([U7800](bugs/U7800-reload-keeps-what-a-called-object-gave.md)).

`tests/test_mending_at_random.py` compares a mended job, which loses its script's or its learner's process, with plain Python that is started on the edited files. That is stricter than switching code in place, since any value that was derived from the old code shows.
Of 500 edits (`UPWELL_EDITS=500`), 355 were accepted and exact, and 145 were refused with nothing changed. Of the 257 that changed only a function's body, 227 were accepted, or 88%. The other 30 are those whose old result the project keeps on purpose, in a cache, a global or a constructor. Of the 23 functions of `examples/ppo` other than constructors, 20 can be edited, and constructors call the other three.

Testers then found nine faults within an hour (U7802 to U7810). Three were uses that the search had not followed, and three were false refusals. So the search is the weak part: it reads Python by its names.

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
Refused are a comprehension that has submitted or read an iterator in part, a function of another module that has waited, a call whose text was edited, and a statement that was moved past the script's place in a loop.

The same reading found three faults of the handover. An inner function took over the `with` of the one around it, which then never exited. A second handover lost `self` for `super()`. A generator stayed open after an error had left its loop.

A second reader found more that was silently done twice, since effects were known only by the name of a call:

| The statement | What was lost or repeated | Now |
|---|---|---|
| `queue.get()["rewrd"]`, `file.read().splt()`, `(step := step + 1)` | An item; all of the text; a step | Kept |
| `list(map(f.remote, seeds))`, a lambda that submits, `pool.map(f, seeds)` | Every task | Refused |
| `report(actor.stream.remote())`, which raises halfway | The kept stream lacked the items that had been read | Refused |
| An iterator in an attribute, given by keyword, or unpacked; a file given to `pickle.load` | The items that had been read | Refused |

That was still a list of names, and testers passed it with a helper that takes an item, with `remote_many`, and with a loop in a coroutine. So it is turned round: a statement notes what each call has called, and `effects.py` says whether that is known to change nothing.
It knows functions of a few packages that only compute, and reads the user's own functions, also as far as they had run when the error left them. Any other call is named and refused. A draw from a random generator counts as an effect, and `print` does not. A library's call that itself raised begins again, as an actor's call does.
A first draft wrapped each callee in an expression that noted it. That changed the line which Python gives a chained call, and so its call site. Now only a method's object is wrapped.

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
