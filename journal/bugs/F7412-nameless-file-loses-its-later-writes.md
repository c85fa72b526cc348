# F7412: nameless file loses its later writes

**Found by** a tester. LOST, in silence, from one killed worker. A task opens a file with `O_TMPFILE`, gives it a name by `os.link`, and goes on writing. Another opens its own `TemporaryFile` again by /proc/self/fd, as one does for a library that wants a path. After the recovery the later writes reach no file. Right: all of the bytes. The control kills nothing.

**Cause.** 

**Fix.** None yet.

**Test.** `tests/bugs/files/nameless_file_loses_its_later_writes.py`.
