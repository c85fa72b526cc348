# M7104: stale line returns after a reboot

**Found by** a tester of 0.3.0. ERROR, in other tasks than the one that was recovered. It takes one ordinary fault: a machine reboots, which empties /dev/shm. The control has no reboot.

**Cause.** The task had begun the index, so that was its own, and was put back. The samples that it points into were other tasks', and were not.

**Fix.** A task's replay may come to a lock on a file that it appends to and has since closed, while it has open a file of others' that the same loss has taken. Its own then gets a hidden name, with a warning, and the machine's begins empty. The benchmark also passes over a span that ends beyond its file.

**Not chosen.** To keep apart every file that a task reads and appends to, or every one that it locks, would take a lone task's output from its path.

**Left.** Files that belong together in a way that no lock shows can still be put back in part.

**Test.** `tests/bugs/appends/stale_line_returns_after_a_reboot.py`.
