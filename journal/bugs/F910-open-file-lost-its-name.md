# F910: a cut named a file that its own next change took away

**How it showed.** A job with cuts moved, replaced or removed a file that it still had open for writing, and died before the next cut. The last one could not be restored, so the job went back further, and made its changes again.

**Found by** reading how TensorStore commits, after `TensorStoreCounts-task-storm` had counted twice. That case was not reproduced, so it is only likely that this was its cause.

**Fix.** A cut names each such file by its inode and birth too, and a restore looks for it nearby. One that is about to lose its last name is copied into the cut, as is one that has none, up to 768 MB.

**Test.** `files/open_file_loses_its_name_after_an_output_snapshot.py`.
