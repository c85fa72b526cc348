# F1905: a change beside a kept GIL went ahead in silence

**Found by** writing the test that was to reach [the door](../one-door.md) this way.

**How it showed.** A native thread made a folder while one built-in operation kept the GIL. After 16 s that went ahead with no cut, no warning and no `Inexact`.

**Cause.** Only a wait for a cut led to the door. A task's first change waits earlier, for the interpreter in which to begin its cuts.

**Fix.** That wait leads there too. The change still has no cut, which is part of [R540](R540-no-cut-can-be-had.md).

**Test.** `test_a_threads_change_beside_one_endless_operation_goes_ahead_with_a_warning`.
