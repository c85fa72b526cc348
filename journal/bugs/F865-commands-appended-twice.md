# F865: a task that appended by commands added rows twice

**How it showed.** A task added each row to a file on its machine's own disk by a command. Through repeated deaths some rows came twice, mostly in silence.

**Found by** [the workloads on real libraries](../library-workloads.md), as `ShellRows-task-storm`.

**Cause.** It was not traced row by row. A command that was under way was run again, and so was one whose file was judged from its arguments to have been lost.

**Fix.** [Each change of a child has a cut ahead of it](../child-changes.md), which carries the file. The task goes on from there.

**Test.** `commands/commands_append_twice_on_own_disks.py`.
