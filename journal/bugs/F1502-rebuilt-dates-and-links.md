# F1502: files that were put back lost the order of their dates, and their hard links

**How it showed.** A rotation by `ctime` removed the newest checkpoint after a recovery. A hard link was gone.

**Found by** the testers of training programs and of the known issues.

**Cause.** A restore made files in the order of their names, and `os.link` did not make its name the job's own.

**Fix.** A checkpoint has each `ctime`, in a new record. No call can set one, so a restore makes its last change to each file in that order, a tick of the clock apart. A replay waits for a tick between two files too. Folders and symbolic links get their `mtime`. Names with one inode come back as one file.

**Tests.** `files/rotation_by_ctime_drops_the_newest.py` and `files/hard_link_is_lost.py`.

**Cost.** Up to 8 ms for each file that is made again. A restore waits so only for the thousand oldest and the thousand newest, and neighbours among the rest may tie.

**Tried.** To wait only if the clock had not ticked since the last opening. The file's writes could then tie with the next file.
The test then still failed now and then. A checkpoint marked every file as the job's, in the order of a set, and so shuffled their dates with no fault at all. It now marks only those that lack the mark, in order.

It failed once more in a whole run. Linux dates a file that has been looked at by the fine clock, which the coarse one may trail by more than a tick. At a load of 120, 500 plain files had one tie with a wait for the next tick, and none with the present wait for the coarse clock to pass the fine one.

A second cause needed no lost disk. After a restore, a replay marked each of its files again, and so dated them in the order of their making. A file that has its mark now keeps it (`files/order_of_dates_outlasts_each_recovery.py`).

**Read back.** Since those failures had no cause that was proved, a restore now reads the dates back (`checkpoint/dates.py`). If they are out of order it sets them again, and after three tries it fails, naming the file (`tests/recovery/test_dates.py`). That costs one `lstat` for each file.
