# F4302: a transaction that had used a blob was committed twice

**Found by** a second reading of [F1513](F1513-commit-in-doubt.md). 0.2.0 has it too.

**Cause.** A replay holds a transaction's statements back, and asked the witness of a commit in doubt only if it still held some. `blobopen`, or a statement under `unrecorded`, had already had them run again.

**Fix.** The witness is always asked. If the commit was made, the transaction that was run again is rolled back. The work raises if that one had met a conflict, or has temporary tables that cannot be made again.

**Test.** `sqlite/commit_beside_a_blob_is_made_twice.py`.

**A second reading** of the fix killed such transactions at each system call, with a WAL and with a journal. None was lost or doubled. One that inserts the row of its blob ends in an error if it had been committed.
