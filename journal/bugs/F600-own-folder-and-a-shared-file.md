# F600: a task with a folder on a lost disk adds an episode twice

**How it showed.** A task made a folder on its machine's own disk, and then added episodes to a shared HDF5 file, opening it for each. Its machine died, and it counted 1, 2, 4. Nothing was said.
The first release repeated more: up to seven episodes.

**Found by** 24 programs on real libraries, run through the deaths of machines with disks of their own.

**What is known.** Two or three of four such tasks were wrong in each of three runs. With no folder all four were right in two runs of two, and a lone task was right when only its worker was killed. A lone task
was also right when its machine died 0.2 s after an episode, so the death must come during one or just after it. The cause was not traced.

**Still open.** `tests/bugs/disks/task_with_own_folder_adds_an_episode_twice.py` shows it. No fix has been tried.

**A likely cause.** A restore that rebuilds any file, even a folder, ends native logging for the whole job (`own_files.go_on`), so the episode after the savepoint is written for real. Only the rebuilt paths need that.

**The later fix.** That was the cause. Only the rebuilt paths are now written for real.
