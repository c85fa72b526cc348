# F4303: a task that wrote to a blob hung

**Found by** the same reading as [F4302](F4302-commit-beside-a-blob.md). No release has it.

**Cause.** The write has the connection's mutex, and waits for a cut. The cut asks whether a blob is open, which takes that mutex.

**Fix.** It only tries the mutex, and takes one that is held for an open blob.

**Test.** `sqlite/blob_write_hangs.py`.
