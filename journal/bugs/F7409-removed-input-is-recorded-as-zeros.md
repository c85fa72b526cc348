# F7409: removed input is recorded as zeros

**Found by** a tester. WRONG, in silence. Two killed workers. An actor's call opens a file of 3 MB, and removes it, as one does with a spool. Its worker is killed in that call. As the replay ends the call, it records its empty placeholder as the file's contents. After a second kill the actor reads zeros. Right: the bytes, or the error that one kill brings. The control kills nothing.

**Cause.** 

**Fix.** A placeholder is never recorded as a file's contents. And since [F7400](F7400-removed-file-parts-its-writer-and-reader.md) the removal records those.

**Test.** `tests/bugs/files/removed_input_is_recorded_as_zeros.py`.
