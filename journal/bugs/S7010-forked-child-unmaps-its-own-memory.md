# S7010: forked child unmaps its own memory

**Found by** a tester of 0.3.0. CRASH, with no fault: a driver's forked child dies of SIGSEGV when it lets go of an array that came from the cluster. The driver has put a value of over 2 MB, has kept an array that it got, and has called `shutdown()`. It then forks, as `multiprocessing` does. The child computes new arrays and drops the old one. Right: it ends with 0, as it does when the driver's `put` was smaller (the control).

**Cause.** client/src/transport/memory.rs:71 marks the driver's second mapping of the store `MADV_DONTFORK`. So the child has a hole of the store's size there, and its own `mmap`s land in it. But it inherits the `MmapRaw`. The array's pin is the last owner of that `Memory`, so its drop calls `munmap` on the whole range, and takes the child's own memory with it. By reading, a driver that has moved to another node has such a `Memory` too, with no `shutdown()`.

**Fix.** A fork forgets that mapping, and does not unmap it.

**Test.** `tests/bugs/processes/forked_child_unmaps_its_own_memory.py`.
