# F7046: second recovery disowns its folders

**Found by** a tester of 0.3.0. WRONG files and an ERROR, with a false warning. Two ordinary faults: a machine dies, and later the worker is killed. An actor writes each checkpoint into a new folder, and renames that to `best`. It has no snapshot yet. It is recovered on another machine, and then its worker is killed. Its own `best` is now called "another file". Each later version goes to `.best.upwell-...`, so whoever reads `best` gets an old one. Right: `best` is the newest. `copytree` fails alike, and a task too. If the new folder is from `mkdtemp`, the actor's next `rmtree("best")` raises `FileNotFoundError` besides. The control has only the death.

**Cause.** `owned.make_room` sets aside what has the work's own mark only if it is no folder. Any folder is displaced, though an earlier recovery of the same work made it.

**Fix.** A folder that holds only the work's own files is set aside, and the recovery does that before it makes anything beside it. See [A change of disk](../a-change-of-disk.md).

**Test.** `tests/bugs/disks/second_recovery_disowns_its_folders.py`.
