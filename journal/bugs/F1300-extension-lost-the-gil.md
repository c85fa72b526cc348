# F1300: an extension lost the GIL inside a write

**Found by** a review of the worker's design.

**How it showed.** With no fault, two threads called a C function that relies on the GIL, and 104 of its 200 records remained.

**Cause.** A cut runs Python. So a thread that waited for one inside a system call, or a store to a map, released the GIL, and any thread could take it.

**Fix.** Such a thread now only lends it (`files/loans.rs`). The interpreter's own calls on the GIL's mutex and conditions are rebound, and hold back every thread but the engine's. A thread that is in a part of the engine for which a cut may wait runs on to the end of that part.

**Rejected.** To stop the other threads by a signal, since one may have the heap's lock. To hold them at their system calls, since a free GIL is taken with none.

**A slip.** At first a thread whose permit had ended was held back as it gave the GIL up, which takes the same mutex. Threads that store to a map hung, and the existing tests of those showed it.

**Test.** `extension_loses_the_gil_in_a_write.py`.

**Cost.** Python's other threads stand still for the cut, as they would for a slow disk. Each lock of a mutex has two more comparisons. Neither was measured.
