# K2354: descriptors in a list gave `EBADF` after a recovery from a pickle

**Found by** a tester, as a lead.

**Cause.** A pickle was refused only for a descriptor that was itself an attribute.

**Fix.** If an object's method has opened one that no file object has taken over, that object's lists, tuples, sets and dicts are searched for it too. The actor then falls back on snapshots, with a warning.

**Test.** `files/descriptors_in_a_list_are_stale.py`.

## At any depth

Nothing tells a descriptor from any other small number, so the second fix looks at the process and not at its state (`checkpoint/pickle/raw_descriptors.py`).

- A pickle is refused while a descriptor from the user's own `os.open` is open and no file object has it, unless hooks or a cache may open it again or a GPU rules out snapshots (`files/nested_descriptor_is_stale.py`).
- Every pickle of code that opens descriptors, or asks for `fileno`, lists those that are open. A restore puts a placeholder at each number, so a stale one gives `EBADF` and is never another file's (`files/stale_descriptor_stands_for_another_file.py`).
- A file object is opened again at its old number (`files/kept_number_of_a_file_stands_for_another.py`).

**Rejected.** To refuse any pickle that has an open descriptor's number in it: the state of `random` alone has a 3, and `mkstemp`'s descriptor is often leaked. To open each again at its number: every leaked one would then be synced at each reply, and be needed on the next machine.

**Left.** That error, for a nested descriptor beside a GPU, or from `mkstemp`, `pipe` or `dup`. A number that an import or the engine has taken by then cannot be reserved.
