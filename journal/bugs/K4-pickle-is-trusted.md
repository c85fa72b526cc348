# K4: a pickle was trusted with no proof that it holds the whole state

**How it showed.** After one node's death an actor had silently lost a PyTorch hook, a MuJoCo callback, a signal handler, a library's counter or its thread.

**Found by** the audit of `d39d859`.

**Cause.** A pickle was refused only if something was seen to be missing, and some ninety packages were taken on trust.

**Fix.** The checkpoint is an image of the process, and until there is one the actor is replayed from its constructor. A pickle is for an actor that asks, or that no image can hold
(`HostedActor.uses_pickles`). Three things made that possible, beside [the fallback](K2-snapshot-fits-no-machine.md).

- Actors with threads or coroutines have images. One is taken at a lull, with the turns frozen and every strand waiting. The restored process gives its living strands the turns that followed.
- Images take turns in the node's `Pacer`, and are never overdue, so they keep to a fifth of the link.
- The order to take a checkpoint says whether the history is heavy, or keeps another actor alive. A light history of an idle actor is simply kept.

A call that cannot be replayed ends with a savepoint, and its reply waits until that is kept.

**Tests.** The twelve programs for K4 in `tests/bugs`. The tests of resting threads and coroutines in `tests/recovery` run with each kind of checkpoint.

**Cost.** The main job on four machines with links of 100 Mbit/s ends right, declared or not, with or without a death. But a death stalled a simulator for 11.9 s declared and 13.6 s
undeclared, where with pickles it had been 5 to 6 s. Each figure is of one run, on a machine whose load was 70 to 200, so utilisation was not worth comparing. An image takes about 9 MB on each copy, where a pickle took
kilobytes. The crowd of a hundred old actors, the hour's run and the full size were not measured again.

An actor whose history has outgrown its fallback now needs a machine with the same processor features and libraries, Upwell's own among them. `Reply::Checkpoint` has a `Backlog`.

The main job and the check on a narrow link ask for no pickles. Of the tests and benchmarks that were given `checkpoint="pickle"`, each is of pickles or needs an actor with no checkpoint, but for one:
the benchmark of an actor's pauses, which now measures images. [Actors on real libraries](K11-actors-on-real-libraries.md) has a later trial.

## Actors that have pickles all the same

Fifty-two small actors with `num_gpus` each changed one thing outside the instance, and 41 came back without it. A pickle now holds the process's signals, timers, limits, time zone, locale and umask, the standard
library's common settings, PyTorch's hooks and MuJoCo's callbacks. It keeps the identity of `math.nan` and `np.nan`. PyTorch had also begun numbering hooks from 0 again, so a new one took an old one's place.
A pickle is refused if a library's closure or large table has changed, if it has a thread, or if the actor calls one of a few functions whose effect cannot be read back.
A layer with a parametrization, such as a spectral norm, is now pickled.

The tests are `tests/recovery/test_process.py` and `pickled_actor_loses_a_handler.py`. Each pickle makes some forty more system calls. An actor that is now refused, and can have no image, keeps all of its calls.

Six of the fifty-two were still wrong. They are now right: a pickle holds what the actor's own code gave to `atexit` and `weakref.finalize` (`_worker/checkpoints/cleanups.py`) and to `copyreg`, its filters of warnings, and
`share_memory_`. It names a string that is one of the script's variables, so that `is` still finds it. The tests are `pickled_actor_loses_an_exit_hook.py` and `pickled_actor_loses_a_strings_identity.py`.
 An actor whose exit hook cannot be pickled now has no pickle. One that restores itself by hooks must set its cleanups again, since an old one could close
a descriptor that is no longer its own.

A pickle also holds what its own code gave to `sys.addaudithook` (`pickled_actor_loses_an_audit_hook.py`).

## Fewer pickles

An actor with a writable map of over 8 MB, and no pickle, had no checkpoint at all, and died when its replay read its own later writes. It now has an image with each reply, which holds the map
(`actor_with_a_map_has_no_checkpoint.py`). That costs a tenth of a second or more for each call, so one that can be pickled still is. See also [K75](K75-large-map-loses-its-path.md).

Images for actors with small maps were built too, and undone. They need none with a reply, but an image needs the file at its path, so an actor that had come back by a replay now waited for ever.

A database in WAL mode was not tried. A restored connection would trust an index that other processes share, and that the last of them removes, so it could damage what they had written.

## Still open

An actor that [has pickles](../../docs/checkpoints.md) can still meet this, and K5 to K7. One is a class that it has registered with an abstract one: `pickled_actor_loses_a_virtual_subclass.py`. [K1409](K1409-pickle-misses-a-registry.md) has public tables, and private ones are now saved too if they hold only text (`pickled_actor_loses_a_private_table.py`).
No list will be whole. Such an actor is one with a GPU, a writable map or a database in WAL mode, one with a socket or a child
process once it has worked for some twenty seconds, and one with threads for the call that could not be replayed. [K11](K11-actors-on-real-libraries.md) took open files, other databases and HTTP connections off that list.
The rest have state outside the process, which no image holds, so the only other choice is to keep all of their calls for ever.

**Where the user has asked for pickles** this is no bug any more, but [a limit of the promise](../../docs/guarantees.md#what-is-not-promised). A pickle is asked for because it holds only chosen objects, and so loads in a fresh process on any machine.
What holds all the rest is an image, which that user has declined. The program now has a GPU in place of that choice.

## No pickle that was not asked for

Five ways still led to one: a file that native code had open for update, `shared_memory` among them; three failed snapshots, even for a disk that was full for a moment; a reply whose image had failed; noise beside threads with no cut;
and the cancellation of a generator method. All are gone, since [a cut](../cuts.md) now covers such a reply. An actor that can have no snapshot keeps all its calls, so its log grows where a pickle had cut it. Its owner is told.
The test is `test_an_actor_that_can_have_no_snapshot_keeps_its_calls_and_is_not_pickled`.

Two more were kept at first, as if the user had asked: a drain to machines that no image fits, and `savepoint()` where there can be no snapshot. But neither asks to lose state. The one now waits and the other warns. That leaves a GPU, for which nothing has been tried, since none could be had.

**What that broke.** A call that had differed, and had left out some of its history, could have no image, and had been pickled. With nothing saved, its actor died at its next recovery. The node now keeps a cut that goes with such a reply.

## What the actor's code hands to a library

A pickle now holds two more things, if the actor's code names a function that reaches them:

- The entries of a private table that are names for code or for the user's objects (`pickled_actor_loses_a_registered_function.py`).
- A variable that such a function sets to its argument (`pickled_actor_loses_what_it_gave_a_setter.py`).

A change that has something of the user's in it, and cannot be pickled, was left out in silence. It now refuses the pickle, so the actor is replayed (`pickled_actor_loses_what_it_cannot_save.py`).
Of twelve settings of the standard library, eleven then came back. What native code keeps is still missed.

To refuse a pickle at any change in a known library's globals was weighed, and not built. Ordinary use changes them, as the first `logging.info` does, and each such learner would be [replayed on its GPU](../../docs/known-issues.md).
