# O1707: a node that was taken for dead during a drain exited with 0

**Found by** a tester, as a lead.

**How it showed.** A node was paused during `upwell drain`. It exited when it woke, so its service did not restart it. With `--copies 1` its shard stayed down.

**Cause.** Once a drain had begun, any end of the incarnation was an exit.

**Fix.** It starts again, unless it was sent a signal, had finished, or had only copies left that others have too. The command already said that the drain was cut short.

**Test.** `tests/bugs/membership/paused_node_exits_amid_its_drain.py`.
