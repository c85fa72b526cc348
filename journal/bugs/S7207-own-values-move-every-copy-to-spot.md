# S7207: a program's own values moved every copy to spot machines

**Found by** a tester. LOST. The program's results filled one steady disk after another for a moment, and each node gave up its copies for good.

**Cause.** That of [S7206](S7206-full-steady-disks-move-every-copy-to-spot.md).

**Fix.** The same.

**Test.** `tests/bugs/membership/own_values_move_every_copy_to_spot.py`.
