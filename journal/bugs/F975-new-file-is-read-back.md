# F975: a library read its own later writes, in a file that it had begun afresh

**How it showed.** A task added a chunk to a Blosc frame in each step. After its worker's death the frame had one chunk too many, in silence.

**Found by** programs on real libraries, under kills.

**Cause.** A write to a file that was begun afresh waits for no cut, since it may as well be made twice. But Blosc keeps the file open, and reads its header back for each chunk. Restored from a cut, it found the later count. `strace` showed that at once.

**Fix.** Once native code has read a file that a cut holds open, or has asked for its size, its next write there waits for another (`files/read_back.rs`).
To count any file's unlogged reads was weighed. A converter that streams one file to another would then take a cut for each write.

**Test.** `library_reads_back_its_new_file.py`. The same program with Python's own file was right already.

**Cost.** A cut for each change from reading to writing, in work that has cuts already. Not timed.
