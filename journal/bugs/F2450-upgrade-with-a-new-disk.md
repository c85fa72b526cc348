# F2450: an upgrade together with a new disk lost SQLite rows

**Found by** a tester, as a lead, and reproduced during the fix.

**How it showed.** An actor of the first release went on answering, but from a database in memory, so no file had its commits. If the disk was known to be new, its calls raised instead.

**Cause.** Formats 35 and 36 cannot tell some disks apart, so the file passed for one that had been removed. And format 35 does not say whether a database was new, so it passed for another's.

**Fix.** An absent file counts as lost if the log says too little of its disk. One of format 35 is made again, with a warning. If a statement then comes out differently it had others' rows, and its use raises.

**Test.** `upgrades/upgrade_with_a_new_disk_loses_rows.py`.

**Limits.** A checkpoint of the first release has no files. An actor that has one fails on a new disk, as it did in that release.
