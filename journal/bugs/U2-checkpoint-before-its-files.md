# U2: a checkpoint was saved before the files that it leads to

**How it showed.** After a power cut an actor counted 300 rows in its `np.memmap`, and they were zeros. Another, with a log open, never answered again.

**Found by** the audit of `d39d859`.

**Cause.** Nothing synced a file that an actor had written, and the calls that would have written it again were dropped.

**Fix.** A pickle syncs each open file and map as it meets it, and an image's writer does the same. The files that Python code has opened for writing since the last checkpoint,
and their folders, are synced too (`_worker/inputs/made.py`).

**Tests.** `power_cut_rewinds_mapped_file.py`, `power_cut_strands_snapshot.py`.

**Cost.** A sync for each file that has changed, with each checkpoint, and so with each reply of an actor that writes to a map. Not measured.

**What was left open.** A file that C code has written and closed is not noticed.
`disks/power_cut_empties_native_file.py` shows it.

One fix was tried: a pickle also synced the files that native code had opened for writing (`Noise.written`). The program still failed, with `open` in place of `creat` too, since that list is emptied at each reply, before the pickle.
To keep the names until then was not tried. It would hold only 32 for each call, and would not do for an image: that is written while the actor runs, and to close a file there could give up a lock that the actor has just taken.

**The later fix.** The names are kept until the checkpoint, `creat` is seen, and the files are synced by a thread with its own descriptors, which gives up no lock.
