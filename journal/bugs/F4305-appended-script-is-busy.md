# F4305: a script that had just been appended to was "text file busy"

**Found by** a second reading, in 13 runs of 100. It came with [the node's appends](../node-appends.md), and no release has it.

**Cause.** The node keeps a file open for writing while a step may defer appends to it, and closed that only with the rest, a quarter of a second after its sync.

**Fix.** It lets go of that descriptor in the very turn in which the last such step ends or syncs the file. A step that closes it after a run of appends syncs it, and waits for the node.

**Test.** `appends/appended_script_is_busy.py`.
