# K1310: a snapshot ran into the program's limit of descriptors

**Found by** the tester of the engine's assumptions.

**How it showed.** An actor with 600 files open, under a limit of 1,024, took up to 30 s to reply, and had no snapshot.

**Cause.** A snapshot opens each file again.

**Fix.** The soft limit is lifted while the program's threads stand still. If the hard one is too low, the reply leaves as [inexact](../one-door.md).

**Test.** `many_open_files_stall_replies.py`.
