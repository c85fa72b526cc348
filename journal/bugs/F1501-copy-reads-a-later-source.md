# F1501: a replay copied its source as that was by then

**How it showed.** An evaluator copied the latest model to its own disk, scored it and published it. After its machine's death it published a later model under the earlier score.

**Found by** the tester of training programs.

**Cause.** What `shutil.copy` read was in no log.

**Fix.** A copy to a local disk keeps what it made, as any read of a file does (`effects/files/copies.py`). That is left out if the source is the job's own, on the same disk, and has no links. One too large to keep brings a snapshot ahead of the next output; failing that, a replay compares the source's sizes and dates.

**Tests.** `files/evaluator_promotes_another_model.py`. A review of this fix found the two programs `files/copy_*`, which copy from a link and onto one.

**Cost.** Such a copy's bytes go to the object store, up to 64 MB for a step. With no such limit they took the room for a result (`storage/staged_data_set_fills_every_disk.py`). Not timed.
