# F7029: copied or linked log loses lines with its disk

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a machine dies. One actor clones its trial's folder by `shutil.copytree`, as population-based training does, and goes on appending to the clone's progress file. Another appends through a link called `latest`. Both are recovered on another machine, and their files there lack rows. Right: all of them. `shutil.copy2` and a hard link fail alike. The control kills no machine.

**Cause, from reading.** As in renamed_log_loses_lines_with_its_disk.py. The replay notes how much of a path's appends the file has in an attribute (_worker/replay/logs.py:219). A replayed copy takes that attribute along, and a second name shares it. The other path's appends then pass for given. node-appends.md admits only that a copy keeps the node's mark.

**Fix.** None yet. The tester proposed: put the stream's path and the file's birth in that attribute, and keep `user.upwell.*` out of copies.

**Test.** `tests/bugs/disks/copied_or_linked_log_loses_lines_with_its_disk.py`.
