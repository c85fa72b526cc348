# C1708: a driver's forked child could not use the refs that it inherited

**Found by** the tester of the clients.

**How it showed.** `Process(target=produce, args=(queue,))` raised `ValueError` in the child.

**Cause.** A session refused every ref of another.

**Fix.** A fork that joins the same cluster accepts those of its ancestors, and holds each from its first use until the session ends.

**Test.** `tests/bugs/clients/forked_child_uses_inherited_refs.py`.

## Later cases

| What failed | Fix | Test in `tests/bugs/clients` |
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

A command that runs Python was left alone. One that has ended is not run again, and one under way is with a warning, or raises if its step has no retries. A token would have to go in the environment of every command.

**Not covered:** a fork within `unrecorded()`, or by native code. A fork's own bare fork that comes back from a snapshot does not know its note, and a refusal is not seen by a parent that waits in another step, or never.

Before the bare forks were added, a second reading found the argument sound for children that run side by side, and noted that no fix for a lone child has been built.

A second reading of the bare forks, at `5d9658f3`, tried 14 shapes with and without a kill: forks in a loop, a terminal's, a daemon's, a thread's, retries, and cuts between two calls. No call was made twice.
One raised with no failure: two bare forks of a `multiprocessing` child each started a process, and those had one name.
