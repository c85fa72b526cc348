# F2851: an equal line passes for one whose write was cut short

**Found by** the tester of clients, from reading. It is what [F2850](F2850-append-passes-for-anothers.md) has left.

**How it showed.** A worker was killed at the system call of an append, and another appended an equal line before the recovery. The file had one of the two.

**Cause.** A mark and a write are two calls, so a death between them leaves only the bytes to go by.

**Fix.** [The node makes](../node-appends.md) Python's appends to local files, so a worker's death leaves no doubt. After the node's own, the file's size is noted before any other node appends to it anew (`appends/equal_line_beside_the_nodes_append.py`).

**Still open** for the appends that a worker makes: on a shared disk, in work that takes cuts, over 64 KB, or by native code. The node has the same few microseconds, against an outside writer or a node that was appending already.
A writer that died just after its write, and one that died just before it and was followed by another with equal bytes, leave the same disk and the same log. To tell them apart, all appenders would need a lock that outlives its holder, and outside programs would not take that.

**Native appends** had no marks, so for the length of a save any equal bytes passed for one, the ending of a longer line too. They now have a mark from before that save until the write is over (`crates/recorder/src/files/append_marks.rs`, `appends/longer_line_passes_for_a_native_append.py`).
To accept only whole lines would need no mark, but would repeat an append that follows another writer's part of a line, as C's buffers leave.
That is **given up** where a file takes no attributes. Another's `120` with no append of ours, and another's `1` followed by our `20`, leave the same disk and the same log.

**Test.** `appends/equal_line_passes_for_an_unwritten_one.py`.
