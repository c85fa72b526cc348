# F8: the small files that a task read piled up in the nodes' memory

**How it showed.** A task read 600 files of 900 kB, with a call after each. A node grew by 1.9 GB.

**Found by** the audit of `d39d859`.

**Cause.** Their contents were on the tape, which is in the tables.

**Fix.** An outcome of over 32 kB is put in the object store, once for equal contents, and the tape has its name. The step holds it, outside its history.
Like the tape, it leaves the worker only ahead of an output. A replay fetches it only if the real file differs.

**Tests.** `tests/bugs/files/read_files_pile_up_in_nodes.py`, in which a node now grows by 12 MB.

**Cost.** `PutKind::Input` is new in the protocol. The output waits for the copies. What is under 32 kB is still on the tape, as small arguments are in the log.
