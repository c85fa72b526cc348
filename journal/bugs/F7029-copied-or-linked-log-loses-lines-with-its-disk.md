# F7029: copied or linked log loses lines with its disk

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a machine dies. One actor clones its trial's folder by `shutil.copytree`, as population-based training does, and goes on appending to the clone's progress file. Another appends through a link called `latest`. Both are recovered on another machine, and their files there lack rows. Right: all of them. `shutil.copy2` and a hard link fail alike. The control kills no machine.

**Cause.** As in renamed_log_loses_lines_with_its_disk.py. The replay notes how much of a path's appends the file has in an attribute. A replayed copy takes that attribute along, and a second name shares it. The other path's appends then pass for given. node-appends.md admits only that a copy keeps the node's mark.

**Fix.** Logs are known by their real paths, a copy is no plain log, and a count names the file that it is of. See [A change of disk](../a-change-of-disk.md).

**Test.** `tests/bugs/disks/copied_or_linked_log_loses_lines_with_its_disk.py`.
