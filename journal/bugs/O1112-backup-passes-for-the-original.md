# O1112: commands for a backup reached the original

**How it showed.** `up --dir backup` reported ready nodes, and a job for the copy changed the original.

**Found by** the tester of the operator's tools.

**Cause.** Whoever answered at a node's port with the key counted as that node.

**Fix.** A command refuses a folder if something answers for a node whose own folder nobody has locked. `cluster.json` now has mode 0600 too.

**Test.** `membership/up_on_backup_passes_off_the_original.py`.

**Cost.** None.
