# F7030: ended actor flushes into a newer file

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a machine dies. An actor has a file open, with a line in its buffer. The driver puts a new file at that path, by `os.replace`. The actor's machine dies, and its handle is dropped. Its recovery writes the buffered line over the start of the new file. Right: the new file is untouched, as it is with no death. It is a lead in journal/testers-finds.md, and is not listed. A living actor that flushes each line does the same, with its earlier lines too, and one that appends adds to the new file (one run each). The control kills nothing.

**Cause, from reading.** The replay opens the path again, and the first write that is not in its log goes to whatever file is there (_worker/effects/files/handles.py).

**Fix.** The guess was right. A file is opened again [by its identity](../open-files-by-identity.md). If it has been replaced, the writes go to one with no name, as they did before the fault, and a warning says so.

**Test.** `tests/bugs/files/ended_actor_flushes_into_a_newer_file.py`.
