# X97: a short task's secret reached the disks in a savepoint

**How it showed.** A task drew a key under `unrecorded`, had OpenSSL draw a nonce, and made a call. The key was then on three disks.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The nonce was [noise](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed), and a savepoint has all of a worker's memory.

**Fix.** A task or a script that has used `unrecorded` is not saved for noise. An actor still is, and so is a task that has worked for ten seconds, as [the documents](../../docs/replay.md#secrets) say.

**Test.** `tests/bugs/security/secret_in_a_savepoint.py`.

**Cost.** Such a task's replay may differ, or repeat a native update, as it did before noise was noticed.
