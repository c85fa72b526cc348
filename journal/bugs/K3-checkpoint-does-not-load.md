# K3: a checkpoint saved but could not be loaded, and its actor died for good

**How it showed.** The state had a `tzinfo` whose constructor takes an argument, or a library's object that loads only with some values. The first recovery gave `ActorDiedError`.

**Found by** the audit of `d39d859`.

**Cause.** No whole pickle is ever loaded on trial, and the calls before it were gone.

**Fix.** A worker that cannot load a checkpoint, or that crashes in loading it, has its job [fall back](K2-snapshot-fits-no-machine.md) on the history behind it.
That includes the constructor, whose inputs are now logged. And by default [the checkpoint is an image](K4-pickle-is-trusted.md), which is tried before it counts.

**Tests.** `own_class_does_not_load.py`, `later_instance_does_not_load.py`.

**Cost.** As for K2.

**What stayed open.** A pickle that does not load is still fatal if it went with a call's reply, or if the fallback begins at another such pickle.
`pickles/replys_pickle_does_not_load.py` shows it.

**An attempt.** A class whose hooks must load it is tried in a fork only once. Trying it at every pickle made that program right. But a call of that small actor then took 16 ms and not 1, on a crowded machine.
And it tries only the last instance of each class, cannot be done beside a GPU, and forks beside the actor's threads with each reply, which [can stall it for a minute](K7-pickling-harms-the-actor.md). So it was left out.

**Second fix.** An object of pure Python is saved with all its attributes, so if its own function refuses them at a restore it is made blank and given them (`_make_or_blank`). That costs no trial, and works beside a GPU.
A native object with hooks of an unknown library has no such way, so every one is tried in a fork with every pickle.

**What stayed open.** Beside a GPU there is no trial, and hooks that are themselves native are not tried. `pickles/replys_pickle_of_a_native_object_does_not_load.py` shows it.
To keep the calls behind such a pickle until it has been loaded once has not been tried.

**Third fix.** An object whose hooks are native, and of no known library, is now tried with every pickle too, and that program is right. It costs such an actor a fork for each pickle.

**Still open.** Beside a GPU there is no trial, since a fork cannot use one.

**Fourth fix.** A built-in error whose class refuses its present arguments is saved by its fields (`pickles/native_object_rejects_its_pickle.py`). That needs no fork. An extension's objects are what is left.

`pickles/pickle_beside_a_gpu_does_not_load.py` shows that, with a stand-in for PyTorch. A trial in the actor itself was weighed, and not tried: the copy's `__del__` could free what the original still uses.
