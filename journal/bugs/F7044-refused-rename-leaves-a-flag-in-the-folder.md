# F7044: refused rename leaves a flag in the folder

**Found by** a tester of 0.3.0. WRONG answer, in silence. One ordinary fault: a machine dies. A task makes a folder on its machine's disk, and tries to rename it. That is refused, as the name is taken, and the task keeps its folder. It is recovered on another machine. Its listing there has an empty file `.upwell-...`, which stays for good. So a count of the entries is wrong, and `os.rmdir` of the parent would fail. Right: only its own two folders. The control kills nothing.

**Cause.** `disks.note_removal` logs the removal before it is tried. A replay then makes the folder as scratch, with a flag beside it. The logged error is raised before `disks.forget`, which would remove the flag, and `owned.is_hidden` does not match its name. By reading, a later replay that finds the flag removes the folder.

**Fix.** A refused move or removal logs that it takes its entry back, and no listing shows a flag.

**Test.** `tests/bugs/files/refused_rename_leaves_a_flag_in_the_folder.py`.
