# K7723: pickle parts stdout and stderr

**Found by** a tester. LOST lines, in silence. One ordinary fault: a node dies. A pickled actor sends both of its streams to one log, by `dup2`, as `>log 2>&1` does. They come back with a position each, and write over each other. Right: every line. The control kills nothing.

**Fix.** K7708's fix opened the file once for each stream. They now share one.

**Left.** Two file objects that `os.dup` has made of one still come back with a position each.

**Test.** `tests/bugs/pickles/pickle_parts_stdout_and_stderr.py`.
