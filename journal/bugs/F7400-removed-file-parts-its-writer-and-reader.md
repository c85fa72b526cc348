# F7400: a removed file parted its writer and its reader

**Found by** a tester of 0.3.0. An actor opened a spool twice and removed its name. After a death its reader never saw what was written.

**Cause.** Each handle of a file that had gone got a placeholder or a copy of its own.

**Fix.** Ahead of removing or replacing a file that it still reads, the work records its contents (`effects/files/nameless.py`). A replay puts all of its handles on one new file with those. An image carries such a file once, for all of them.

**Cost.** Up to 32 MB are recorded at such a removal.

**Left.** A larger file, one that another removes, and one with a second name that goes later.

**Test.** `tests/bugs/files/removed_file_parts_its_writer_and_reader.py`.
