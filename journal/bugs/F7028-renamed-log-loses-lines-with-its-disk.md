# F7028: renamed log loses lines with its disk

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a machine dies. An actor appends to a log on its machine's disk, renames it while it is open, and goes on appending. It is recovered on another machine. The log there lacks lines from after the rename, and the actor reads that. Right: all of them. B5802's page says "Lost disks were not tried". A task, a bare descriptor, a renamed folder and a log that is closed before its renaming fail alike. A file opened by "w" is right. The control does not rename the file.

**Cause.** `logs._logs` is keyed by path, and a move does not carry the stream to the new name. `_put_back` then finds the file's attribute, which counts the old stream's bytes, and takes that many of the new stream's for given. So ten lines go here.

**Fix.** Only a *plain* log, which was never renamed, copied or cut, is given its lines by a count. Any other file of the work's own is made again like the rest, and needs no count. See [A change of disk](../a-change-of-disk.md).

**Test.** `tests/bugs/disks/renamed_log_loses_lines_with_its_disk.py`.
