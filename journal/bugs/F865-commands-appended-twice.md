# F865: a task that appended by commands added rows twice

**How it showed.** A task added each row to a file on its machine's own disk by a command. Through repeated deaths some rows came twice, mostly in silence.

**Found by** [the workloads on real libraries](../library-workloads.md), as `ShellRows-task-storm`.

**Cause.** It was not traced row by row. A command that was under way was run again, and so was one whose file was judged from its arguments to have been lost.

**Fix.** [Each change of a child has a cut ahead of it](../child-changes.md), which carries the file. The task goes on from there.

**Test.** `disks/commands_append_twice_on_own_disks.py`.

## Loguru's rotation lost lines

`LoguruRotation-async-storm` was wrong in two runs of two. Loguru names each old part by an extended attribute, and nothing records those. A cut that found a change under way was kept in reserve, and the replay read the attribute as it was by then.
So it came to other names, and rotated the present log over an earlier part.

To read an attribute now counts as [a read that no tape has](F800-native-update-is-made-twice.md), after which a job that changes files keeps to its cuts. The test is `appends/log_is_rotated_by_its_attribute.py`.
