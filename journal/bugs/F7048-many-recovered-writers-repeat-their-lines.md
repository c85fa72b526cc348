# F7048: many recovered writers repeat their lines

**Found by** a tester of 0.3.0. TWICE, in silence. Two ordinary faults: a machine dies, and the recovered workers are killed ahead of a checkpoint. Eighty actors append to their machine's one trace, as the main job's do. After the second fault, all lines of each actor beyond about the sixtieth are there twice. Right: each line once. B5950's page admits it ("Not tried"). The known issues do not list it. Nothing removes the attributes, so the sixty may also gather over a long run. The control has eight actors.

**Cause.** Each recovered work item notes its progress in an attribute of the file. ext4 has one block for those, and `note_progress` ignores ENOSPC.

**Fix.** A count for which the file has no room goes to a hidden file beside it (`replay/progress.py`). It cannot go in the input log, since an answered call's takes no more entries. To use a hidden file always would leave one in a folder of traces after every death.

**Test.** `tests/bugs/appends/many_recovered_writers_repeat_their_lines.py`.
