# F7417: a reader's copy kept the tail of a file that had been shortened

**Found by** the random programs of files, once in 400. A reader that had come to the end of its file read old bytes there after a recovery.

**Cause.** A replay gives a small input a copy of what it held at its opening, and writes later reads into that. It never shortened the copy, and reads on from it once the file has gone.

**Fix.** A logged read that came to the end cuts the copy there.

**Test.** `tests/bugs/files/copy_keeps_the_tail_of_a_shortened_file.py`.
