# K7: pickling harmed the living actor

**How it showed.** With no fault, a reader of a gzipped file lost rows, a library's `__getstate__` cleared its edits, a long chain killed the worker, and a trial's fork kept the actor waiting for a minute.

**Found by** the audit of `d39d859`.

**Cause.** A pickle runs the user's hooks on living objects, moved a file to learn its position, and recursed as deep as the user's limit allowed.

**Fix.** [An image](K4-pickle-is-trusted.md) runs none of the user's code. Where pickles remain, text that is not read straight from a file is refused untouched, and the pickler keeps to its own limit of recursion.

**Tests.** `gzip_rows_skipped.py`, `getstate_harms_live_object.py`, `deep_chain_overflows_stack.py`, `trial_fork_deadlocks.py`.

**Cost.** As for K4.

**At an actor's birth.** Every actor's globals were still measured by a pickle, which ran their hooks. And a look through each library's globals made `import Box2D` raise. Now an actor that has images is
measured only if it turns to pickles, which then copy its large globals, and that look cannot fail an import. The tests are `birth_runs_hooks_of_globals.py` and `import_fails_in_an_actor.py`.

**What stayed open.** An actor that [has pickles](K4-pickle-is-trusted.md#still-open) can still meet this in the hooks that are run and in the trial's fork.
`pickles/pickle_harms_live_object.py` shows it.

**A failed attempt.** An object of pure Python was saved as its attributes without its hooks being asked at all. That made the program right. But only the hooks say that an object is to be looked up and not copied:
a library's single `Unit` came back as a second one, and `is` gave a wrong answer with nothing said. One test in `tests/recovery/test_trust.py` failed too. To ask the hooks in a fork has not been tried.

**Second fix.** The hooks of a class of pure Python were asked once, only to learn that they make a new instance. That is now asked in a fork whose descriptors all lead nowhere, and which ends if it tries to change a file (`are_hooks_needless`).
It has two seconds. With any other answer, or none, they are asked in the actor as before.

**What stayed open.** Hooks whose answer is needed are run on the living object: those that name a function to make it, those of a native class, and the actor's own. `pickles/reducer_harms_live_object.py` shows it.
To put the attributes back afterwards was rejected: a hook that flushes a buffer, or closes a file, would then be undone by half.

**Third fix.** The fork also calls the function that a `__reduce__` names. If that makes a new instance which nothing else refers to, the attributes do as well, and the hook is never run in the actor.

**Still open.** The actor's own hooks, a native class's, and those that look their object up: `pickles/actors_own_hook_harms_it.py`.

**Fourth fix.** An actor's own `__getstate__` is passed over unless it has a hook that loads too, and that program is right. [Only a GPU](K4-pickle-is-trusted.md#no-pickle-that-was-not-asked-for) now brings a pickle that nobody asked for.

**Still open** beside a GPU. To run the remaining hooks in a fork was weighed. A fork cannot use the GPU, and a hook that flushes a buffer there would have it written twice.

**Fifth fix.** At each pickle, the own hooks of an actor with a GPU are first asked in a fork that can write nothing. If they change the instance there, its attributes are saved instead (`pickles/actors_own_pair_of_hooks_harms_it.py`).
That costs such an actor a fork for each reply (not measured). Hooks that fail in the fork, as those that use the GPU will, are run as before.

**Sixth fix.** Those are now passed over too, unless the attributes cannot be pickled (`pickles/hook_that_writes_a_file_harms_its_actor.py`). So a GPU's pickle may hold what such a hook had left out, and be larger.

**Seventh fix.** Where the attributes cannot be pickled, and the fork sees the actor's own hooks change it or try to change a file, the pickle is refused, with a warning (`pickles/hook_beside_a_socket_harms_its_actor.py`).
Hooks that only fail there are still run: to refuse those would take the checkpoints from every actor whose `__getstate__` copies weights off its GPU.
Simply to pass over an actor's own hooks whenever its attributes can be pickled does not help here, since they cannot.

**Eighth fix.** So are the needed hooks of the user's other classes (`pickles/hook_of_a_part_harms_its_actor.py`). That is one fork for each such class in each pickle, and was not timed.

**Still open.** Only the first instance of a class is asked, since a hundred simulators would take a hundred forks at each reply (`pickles/hook_of_a_second_part_harms_its_actor.py`). A library's hooks are not asked: many go by way of a temporary file, which the fork would take for harm.
