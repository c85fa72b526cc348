# S7212: a drain killed a task for its command's status

**Found by** the tester of [S7004's fix](../shutdowns.md), which had brought it. During a drain by SIGTERM, a task whose `git diff` exited with 129 was killed and begun again. Outside a drain each such command cost a second.

**Cause.** The node counted as just signalled for the whole of its drain. And 129, which a shell gives for SIGHUP, is also Git's status for a usage error.

**Fix.** It counts so for two seconds. A child's status of 129 is no sign.

**Test.** `tests/bugs/membership/drain_kills_a_task_for_its_commands_status.py`.
