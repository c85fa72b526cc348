# F1307: a thread's change had no cut while an extension computed with the GIL

**Found by** the tester of listed bugs. It was a part of [R540](R540-no-cut-can-be-had.md).

**How it showed.** A native thread made a folder with a drawn name, and after a death made another.

**Cause.** A cut needs the GIL. A holder that waited on a futex was made to lend it, and otherwise the change went ahead after 2 s.

**Fix.** After a second, a signal has the holder [lend it](F1300-extension-lost-the-gil.md), provided that this finds it in a library's own code or in a wait. To wait without end would hang one that spins until the change is made.

**Test.** `thread_beside_the_gil_writes_twice.py`.

**Left.** A holder that stays within the interpreter or the C library for 16 s. The change then goes ahead as [inexact](../one-door.md).
