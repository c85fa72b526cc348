# F7404: output is spliced from two attempts

**Found by** a tester. LOST, in silence, from one ordinary fault. Two tasks each write a compressed file to a shared disk, and make calls as they go. Each begins with a line that may differ in a replay: one has `os.environ`, the other a reading from inside `unrecorded`. Their machine dies. Both return, but their files cannot be read: the replay's earlier writes are dropped, and it goes on at its own offset in the first attempt's bytes. Right: a whole file. The control kills nothing.

**Cause.** 

**Fix.** It came with the first fix of [F7020](F7020-flushed-output-is-written-over-a-later-version.md). Left-out writes are made again unless the log shows that the file is another's version.

**Test.** `tests/bugs/files/output_is_spliced_from_two_attempts.py`.
