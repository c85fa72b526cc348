# S940: damage to a swap file changed answers

**How it showed.** A node with 250 MB held 8,000 values of 28 kB. One bit of each was flipped on that node's disk alone, and 6,419 then came back changed, with no error.
With room for them all in memory, the same damage changed none.

**Found by** asking which bytes on a node's disk have no checksum.

**Cause.** What is beyond [the heap's budget](../memory-budget.md) lies in a mapped file, and the kernel reads its pages back unchecked.

**Test.** `tests/bugs/limits/damage_to_the_swap_file.py`.
