# R271: an actor died in its replay if its child's `working_dir` was gone

**How it showed.** A finished call had given a child a folder, which was then removed. The replay raised there, and left the child out.

**Found by** a second reading of the fix for [R158](R158-childs-working-dir.md).

**Cause.** Whether the folder was there was not recorded.

**Fix.** It is. A call that is in the log keeps its files.

**Test.** `tests/bugs/environments/childs_working_dir_is_gone.py`.

**Cost.** A small input for each such folder that a step names. Not measured.

**What stayed open.** If the replay keeps those `options` and makes a new call with them, that raises `RuntimeEnvSetupError`: `tests/bugs/environments/new_call_needs_a_working_dir_that_is_gone.py`.
The files would have to be recorded too. That has not been tried.

**Second fix.** The archive is an input of the step that first packs it, and an actor's pickle holds the archives that it has named. So a recovered actor gives its children the folder as it first read it.
The cost is a second copy until the step is checkpointed. `tests/recovery/test_sources.py` changes the folder, with and without a pickle.
