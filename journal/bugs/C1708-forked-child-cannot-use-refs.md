# C1708: a driver's forked child could not use the refs that it inherited

**Found by** the tester of the clients.

**How it showed.** `Process(target=produce, args=(queue,))` raised `ValueError` in the child.

**Cause.** A session refused every ref of another.

**Fix.** A fork that joins the same cluster accepts those of its ancestors, and holds each from its first use until the session ends.

**Test.** `tests/bugs/processes/forked_child_uses_inherited_refs.py`.

## Later cases

| What failed | Fix | Test in `tests/bugs` |
|---|---|---|
| A `Process`'s arguments expired, since it drops them as it starts | A driver holds the refs among them until the child has ended (`_driver/fork_arguments.py`). It searches up to 20,000 objects at each start. At first it walked a whole corpus (`fork_searches_a_whole_corpus.py`) | `forks_arguments_expire_under_it.py` |
| A worker's fork was refused, since a replay would repeat its calls | It is accepted, and its parent takes a savepoint once it has ended. That is in reserve while the `Process` keeps its pipes, so a replay turns to it. One that used `get_actor` had always been accepted, and repeated its calls | `submitted_scripts_fork_cannot_use_its_queue.py`, `finished_childs_call_is_made_twice.py` |
| An inherited generator used the parent's session | It uses the child's | `fork_cannot_read_a_generator.py` |
| A spawned child could not unpickle a ref until it had connected | That counts as its first use, and it has its parent's settings ahead of its arguments | `spawned_childs_enum_differs_in_workers.py` |

## A ref in a global

The search now follows the user's functions and classes to the variables that they name, and a worker makes it too (`_core/reachable_refs.py`, `forks_global_expires_under_it.py`).

**Given up** for a pool, whose functions come after its forks. To hold every ref for every fork would let its idle processes keep each actor, with its GPUs, that their parent drops: a program that makes another then waits for ever. The child's use raises, so no answer is wrong.

## A child that outlives its parent's attempt

A worker's child is a driver of its own, with no history, so it repeated its calls in silence (`childs_call_is_made_twice.py`).

| Option | Outcome |
|---|---|
| Give the child its parent's history | Only the worker's session writes to that, and children run side by side, in no recorded order. Not built |
| Refuse any child that has connected | It would fail the loaders that only read. Not built |
| **A note ahead of its first call** | Chosen. The parent logs a token for each child, which the fork's wait for the log saves. A replay that finds a note with it turns to a snapshot in reserve, or raises |

A child that comes back from a snapshot is never started, so it looks for its own note, and raises. At first the note held random bytes, and a restored fork drew the same again. It now holds the ID of the child's session.

A child that had only submitted tasks is run again with a warning, as a command is, since most such tasks only compute. The hook is a descriptor that only such a child installs, so no other call pays for it.

**Tests.** `tests/test_childrens_calls.py`.

**Still open:** the right answer, in place of the error. An answered call's child makes its calls again with a warning: to fail there would kill an actor whose child had only read.

A bare `os.fork` had no token, nor had the child of a step's other thread. A hook now logs one ahead of the fork, and the fork's descendants inherit it. A shim for `os.fork` was not used, since the other hooks go by their caller's frame.
A fork that comes back from a snapshot raises, but its parent may ignore its status. So it notes its refusal under the step, and `os.wait` and its kin look there after a restore. Without that, the case "after a cut" returned success.

Before the bare forks were added, a second reading found the argument sound for children that run side by side, and noted that no fix for a lone child has been built.

A second reading of the bare forks, at `5d9658f3`, tried 14 shapes with and without a kill: forks in a loop, a terminal's, a daemon's, a thread's, retries, and cuts between two calls. No call was made twice.
One raised with no failure: two bare forks of a `multiprocessing` child each started a process, and those had one name.

## Commands

A command under way was run again with only a warning, and one that `posix_spawn` or a fork's `exec` had started with none. Each now has a token, in `UPWELL_CHILD_PLACE`, and its step raises as a fork's does.

| Choice | Why |
|---|---|
| Calls to the command's own actors leave no note, unless they are detached | They end with it. A script that launches a whole training program is right when that runs again |
| A command may start many drivers, so none refuses by itself. A restored parent marks the arguments of those that had called, before its children go on | A shell that comes back from a snapshot starts a new process, which has nothing else in common with the lost one |
| Only an open step's commands are marked | A server that an actor keeps may have to announce itself again |
| The waits are watched from a worker's start | `os.waitpid(os.posix_spawn(...), 0)` had the plain function in hand, and returned as if all were well |

The price is that of the forks: a command that had only read from another's actor raises too, where it was right.

A second reading found two more repeats, which are mended: a command that was given only `PATH` and `HOME`, and one that handed another's actor to its own. It also showed that the token makes two runs of `env` differ, and that a command on a pool's thread is restored about ten times before its task raises. Those stay.

Two bare forks of a `multiprocessing` child gave their own children one identity, so the second's call raised with no failure. A second reading found that, and it is mended.

## Native forks

| A fork by C, and then a call to an actor | One kill |
|---|---|
| With `PyOS_BeforeFork` and its kin, as Python's manual asks | The task raises, and the call is made once |
| With none of them | The child's call raises `SessionLost` |
| With only `PyOS_AfterFork_Child`; or C's `system`, of a Python program | The call is made twice |

**The last is given up.** The attempt [set the variable as each step began](../patches/a-place-for-each-step.diff), and had a task that is run again look for notes. C's `system` then raised, with one call, and the fork still called twice.
But that is on every call's path, at 2.9 µs. The C library never frees a value of a variable, so a worker grew by 166 MB in a million steps. And each retried task waited for its driver's shard.
The net could set the variable as a child starts, inside the C library's `posix_spawn`. That was not tried.

## An answered call's child

**Given up.** The attempt gave the child its place in that replay too, so that its first call raised. An actor with a GPU, and so no snapshots, kept a child that answered its questions, and was killed once:

| The child | Now | With the attempt |
|---|---|---|
| Only reads from another actor | The right answer, 14 | `BrokenPipeError` for good |
| First adds to a counter | 14, and a count of 2, with a warning | `BrokenPipeError`, and a count of 1 |

Nothing tells a call that reads from one that writes.

**Not covered:** a child within `unrecorded()`, a command that is given neither `PATH` nor a variable of the engine's, and a command's own actor that looks up another by itself. A fork's own bare fork that comes back from a snapshot does not know its note, and a refusal is not seen by a parent that waits in another step, or never.

A second reading ran the commands' fix again after its mends, and read the attempt for an answered call's child. Another has read the attempt for C's `system`, and finds it real: nothing may be added to each call's path.

A bare environment cannot be given the token: `run(["env"], env={})` is right today, and would print it.
