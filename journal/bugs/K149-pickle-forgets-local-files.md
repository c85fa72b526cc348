# K149: an actor whose snapshots were refused for its local files turned to pickles, which lack them too

**How it showed.** A plain actor wrote files in its machine's own temporary folder, and worked for 26 s. Its machine then died. One file was missing, and another began again from nothing, with no warning.

**Found by** programs written to test the operator's tools.

**Cause.** No other machine sees those files, so its images are refused. After a few refusals it turns to pickles. A pickle loads anywhere, and cuts off the history whose replay would have made the files again.

**Tried.** Such a refusal no longer turned it to pickles. It then had no checkpoint at all after 100 s of work, and had not answered when we stopped the run, some 45 s after the death. So any actor that left one
temporary file would have a history that grows for ever, with no failure. That was taken out.

**What was left open** (`pickles/pickle_forgets_local_files.py`). The cure is for a checkpoint to carry such files, as an image does those that are open. That was not tried. Until then, keep an actor's files in a shared folder.

**The later fix.** A checkpoint carries [its own files](../own-files.md). The test now waits for any checkpoint, since the actor no longer turns to pickles. `disks/own_files_follow_their_actor.py` has pickles too, and `disks/libraries_files_follow_their_actor.py` has h5py, DuckDB and LMDB.
