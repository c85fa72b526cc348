# K2354: descriptors in a list gave `EBADF` after a recovery from a pickle

**Found by** a tester, as a lead.

**Cause.** A pickle was refused only for a descriptor that was itself an attribute.

**Fix.** If an object's method has opened one that no file object has taken over, that object's lists, tuples, sets and dicts are searched for it too. The actor then falls back on snapshots, with a warning.

**Test.** `checkpoints/descriptors_in_a_list_are_stale.py`.

**Left.** One that lies deeper, or that another object or a plain function has opened, is among [what a pickle misses](../../docs/checkpoints.md#what-a-pickle-misses). Nothing tells it from any other small number. `checkpoints/nested_descriptor_is_stale.py` shows it.
