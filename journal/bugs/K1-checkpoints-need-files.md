# K1: history was dropped for a checkpoint that needs a file or folder which can change

**How it showed.** A log was rotated, an input removed or a scratch folder left, and then a node died. The actor waited for ever, or died. With a
mapped file that had been replaced, it silently read the new one.

**Found by** the audit of `d39d859`.

**Cause.** An image refused any file that differed from the one that it had known. A pickle had only paths.

**Fix.** Both kinds carry each data file of up to 64 MB that is open for reading or mapped: an image among its pages, a pickle as one stored value that
later pickles share. A restore uses the file at the path if it is the same file, since the process would have seen a change in place, or if it begins with the
same bytes. Otherwise the copy stands in, from memory, and later checkpoints carry that. A file that is only written goes on in whatever has its path, with no
hole. A working folder that has gone is made again. Whatever else fails has [the history to fall back on](K2-snapshot-fits-no-machine.md).

**Tests.** The six programs for K1 in `tests/bugs`, and `crates/snapshot/tests/images`.

**Cost.** Each such file once more on every copy. An image's writer reads it again each time. Not measured. Images have a new format, and older ones are refused.

## Larger files

A file of over 64 MB was needed in place and unchanged, so an old actor waited for ever if it was removed or updated.

- One that is still the same file is used as it now is, as a small one is.
- Each machine that agrees to an image keeps a [spare](K2-snapshot-fits-no-machine.md) of the larger files that it reads, if they come to 768 MB or less. All actors that read one file share its spare, which is
  checked against the image's digest before it is used. Once the file has lost its path, later images carry it. The test is `large_input_removed.py`.

**Cost.** A copy on three machines or more, made once, or once an hour if the file keeps changing. Large spares keep to 2 GB, and one may stay there after its original has been deleted.

Inputs that come to more have no spares, and one that was removed kept its actor from being restored at all. If Python alone reads it, the actor now goes on without it, as a task does
(`_worker/snapshots/substitutes.py`). The test is `huge_input_removed.py`.

## Still open

If that actor reads more of the file, or has mapped it, and its history has outgrown its fallback, it waits until the file is put
back: `huge_input_is_removed_and_read.py`. The bytes are nowhere. A copy of such a data set on each machine would fill the disks. A hard link costs nothing, but was given up: it cannot cross file systems, and it would keep any amount of a
user's data on the disk after they had deleted it, with nothing to say when the last image that needs it has gone.
