# S940: damage to a swap file changed answers

**How it showed.** A node with 250 MB held 8,000 values of 28 kB. One bit of each was flipped on that node's disk alone, and 6,419 then came back changed, with no error.
With room for them all in memory, the same damage changed none.

**Found by** asking which bytes on a node's disk have no checksum.

**Cause.** What is beyond [the heap's budget](../memory-budget.md) lies in a mapped file, and the kernel reads its pages back unchecked.

**Options.**

| | Why not |
|---|---|
| A checksum for each value | Past the whole budget the tables themselves are swapped, and so is a snapshot before it gets its own checksum |
| `userfaultfd` | Without root it does not cover the kernel's own accesses, and containers refuse it |
| Keep the shared mapping, and check a page as it is opened | The kernel may write out an open page too, and read it back |
| **Page it ourselves, on SIGSEGV** | Chosen, and the only one that was built |

**Fix.** Pages of 64 kB are loaded into anonymous memory, and the oldest is written out once half a budget is loaded. Each has a checksum in memory, and a node that reads a wrong one stops. Its copies take over.

A system call raises no SIGSEGV. To try again on `EFAULT` would not do, since a short read passes for a drained socket. So its buffers are pinned, by wrappers that the linker puts around nine of the C library's functions, and by hand in five places.

**Cost.** We expected a swapping node to be two or three times slower. M2's program took 113 s at a load of 100, against 87 s before on a quiet machine, in one run each. Random reads of a large table were not timed.

**Test.** `tests/bugs/storage/damage_to_the_swap_file.py`.
