# F2555: two tasks were both told that they had created one file

**Found by** CI, once, in `claimed_scenes`.

**How it showed.** Two tasks share out scenes by exclusive lock files. After a death, one scene was rendered twice, with a warning.

**Cause.** A task saved that it was about to create the file, and died. Its rival created it. The recovery took any such file for its own.

**Fix.** The intent has a random token, and whoever creates the file gives it that as an attribute. A recovery goes on only if the file has its token, or takes it as the first. It still warns in that last case,
since the creator may have been a driver or an outside program, or the file system may have no attributes. A folder is marked too. Links and FIFOs can have no attribute, and are still taken for the job's own.

**Test.** `files/rival_creates_a_claimed_file.py`.
