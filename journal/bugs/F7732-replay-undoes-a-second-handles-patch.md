# F7732: replay undoes a second handles patch

**Found by** a tester. LOST, in silence, from one killed worker. A task has a "w" file open, and patches its header through a second handle, opened by "r+". The replay makes the first handle's writes again, but skips the patch, which is logged as done. Right: the patched header. The control kills nothing.

**Fix.** None yet. By reading, the first handle's writes are made again, while the patch is logged as done and skipped. 0.3.0 has it too.

**Test.** `tests/bugs/files/replay_undoes_a_second_handles_patch.py`.
