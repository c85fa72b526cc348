# G451: a submitted script's `working_dir="."` was the node's folder

**How it showed.** Submitted from a folder that the cluster could not see, the job succeeded with the settings of an older checkout, in which the node had been started.

**Found by** running a lab's workflows on the engine.

**Cause.** The script runs in a worker, which stays in its node's directory if it lacks the submitter's.

**Fix.** `upwell submit` packs each folder that the source spells out in a `runtime_env` (`_submitter.py`). The script uses that copy unless its machine has the very same folder, by disk and inode, in which case it
packs that itself, since it may have built something there first. Modules are then taken as they were submitted. A path that means the submitter's directory, and was not sent, is refused.

To send the directory whenever the word `working_dir` appears was rejected: many scripts have a variable of that name, and are run from a home folder.

**Test.** `tests/bugs/jobs/submit_sends_the_nodes_folder.py`.

**Cost.** On a shared disk the folder is stored twice.
