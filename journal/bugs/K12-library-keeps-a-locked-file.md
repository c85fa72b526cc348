# K12: an actor whose library keeps a locked file dies in its replay

## Still open

DuckDB on a file has no pickle, and no image, since it holds a lock and writes in C. So it is replayed from its constructor, finds its own table, and is ended. It is warned beforehand.
The test is `library_keeps_a_locked_file.py`.

An image that opened the file again would pair the library's old idea of it with what a later call had written, and could damage the database. One that put the file back as it was would undo whatever another
process had written since the lock was given up. Both are worse than the error, so neither was built. `__upwell_save__` with `checkpoint="every_call"` opens the database again after each answered call.

Even a shared lock, as HDF5 takes on a file that it reads, keeps an actor from having images. The fork that writes one would hold it for a while after the actor had closed the file.
