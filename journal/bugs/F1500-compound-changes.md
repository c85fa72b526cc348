# F1500: a move or a copy was logged as one change, and a recovery guessed how far it had come

**How it showed.** A machine died during `shutil.move` of a checkpoint. The task succeeded with shards missing, or with the folder inside itself. A resumed `copytree` raised at its own links, and a replay never called a `copy_function`.

**Found by** the testers of training programs and of assumptions, and a review of the worker's design.

**Cause.** A logged change must be atomic, or safe to repeat from its start. A move between mounts is neither. The recovery took an equal `st_dev` for proof of a rename.

**Fix.** `move`, and a `copytree` or `rmtree` that is given the user's function, are logged by their parts. A copy that is repeated first clears its links and read-only files.
A rename or a removal in doubt is settled by the inode and the birth that its intent has, so a later file with the old name is left alone. A folder's `fstat` is recorded, since `rmtree` compares it with a recorded `lstat`.
`exist_ok` is found by its place, and no longer taken from any last `True`. A rename syncs both of its folders, and a copy the one that it really went to.

**Tests.** Five programs in `training`, `assumptions` and `design`. `files/death_at_each_change_on_a_shared_disk.py` and its twin for a lost disk kill 139 tasks, each at another system call.

**Cost.** A call with a user's function waits for two saves for each file. Not timed.

**Tried.** To split every call made a copy of 200 files take 20 s, and not 0.2.
