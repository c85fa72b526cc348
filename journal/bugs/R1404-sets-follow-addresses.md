# R1404: a replay walked a set of built-in objects in another order

**Found by** the tester of the listed bugs.

**How it showed.** A task popped `functools.partial` objects from a set, and after a death returned other names than it had told an actor. A generator gave some members twice, and others never.

**Cause.** Only the program's own objects were hashed by a number. Those of every older class still went by their addresses.

**Fix.** Every new object that Python would hash by its address is numbered. Built-in classes and functions cannot be, since tables in C hold them already.
If the user's code walks or pops a set of those, that is an unrecorded operation (`crates/recorder/src/nondeterminism/set_walks.rs`). An actor is saved for it only once, since an image has the same addresses.

**Tests.** `identity/set_order_splits_a_task_from_its_actor.py`, `steps/generator_mixes_two_runs.py`, and `tests/recovery/test_inheritance.py`.

**Cost.** The first hash of such an object draws a number, and each walk of a set looks at up to 16 members. On a busy machine the first adds about 1.2 µs, and the second 0.04 µs for three integers.

**What is left.** A set of built-in classes that a library walks, or whose members wrap them in a hash of their own.
