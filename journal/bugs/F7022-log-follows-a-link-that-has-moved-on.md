# F7022: log follows a link that has moved on

**Found by** a tester of 0.3.0. LOST and WRONG data, in silence. One ordinary fault: a killed worker. An actor opens `latest/log`, where `latest` is a symbolic link to its run's folder. The next run then points `latest` at its own. The actor's worker is killed. Its later lines go to the new run's log. Right: they go to its own, as with no fault. A task fails alike, on any disk, and after a death too. If the link leads to no folder by then, the write raises. The control kills nothing.

**Cause.** A `Handle` keeps its path as it was given, and a replay opens that again at its first new write (`_open_real`). The inode and birth that it has logged are not compared. `known/ended_actor_flushes_into_a_newer_file` has that last cause too, but here the file has kept its name.

**Fix.** An opening logs where the file really lay, and a recovery opens it [by its identity](../open-files-by-identity.md).

**Test.** `tests/bugs/appends/log_follows_a_link_that_has_moved_on.py`.
