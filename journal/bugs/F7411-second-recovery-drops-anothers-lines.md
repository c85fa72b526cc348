# F7411: second recovery drops anothers lines

**Found by** a tester. LOST, in silence. Two ordinary faults: a machine dies, and later the worker is killed. An actor begins a log afresh on its machine's disk, and then only appends to it. On its second machine the script adds a line too. The second recovery sets the log aside, and writes only the actor's lines again. Right: the script's line stays. With `unlink` that was so before d63739e2. With the other three it was lost then too. The control has only the death.

**Cause.** 

**Fix.** The kind `unlink` is right again: to remove a name that was not the work's does not count as a use. The other three are open. Their file has been written other than by appending, so it is made again, and nothing says which of its bytes are another's. A checkpoint straight after the first recovery would close the gap, but an actor that can have no snapshot would be given errors for it. The lines stay in the file that is set aside.

**Test.** `tests/bugs/disks/second_recovery_drops_anothers_lines.py`.
