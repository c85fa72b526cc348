# F1501: a replay copied its source as that was by then

**How it showed.** An evaluator copied the latest model to its own disk, scored it and published it. After its machine's death it published a later model under the earlier score.

**Found by** the tester of training programs.

**Cause.** What `shutil.copy` read was in no log.

**Fix.** A copy to a local disk keeps what it made, as any read of a file does (`effects/files/copies.py`). That is left out if the source is the job's own and on the same disk. One too large to keep brings a snapshot ahead of the next output; failing that, a replay compares the source's sizes and dates.

**Test.** `training/evaluator_promotes_another_model.py`.

**Cost.** Such a copy's bytes go to the object store. Not timed.
