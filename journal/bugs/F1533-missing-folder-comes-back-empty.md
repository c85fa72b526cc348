# F1533: a working folder that a recovery lacks comes back empty

**Found by** the tester of the core.

**Cause.** A replay, a pickle and an image each make the working folder again, since it may be scratch that a later call leaves.

**Left.** None of them knows whether the job made it. The first new use should fail by name, as in [F1531](F1531-missing-file-comes-back-empty.md). That has not been tried.

**Test.** `moves/missing_folder_comes_back_empty.py`.
