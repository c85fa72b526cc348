# F7037: output closed elsewhere is short on its return

**Found by** a tester of 0.3.0. LOST data, in silence. Two ordinary faults: a machine dies and comes back, and the work returns to it. An actor opens a file by "w" on its machine's disk. It is recovered on a second machine, where it writes the rest and closes the file. It has no snapshot yet. It is then recovered on the first machine again. The file has only what was written there. Right: all of it. A task fails alike. A `truncate` on the second machine is lost too. The control has only the first death.

**Cause.** Only the opening's disk is logged for such a file, and not its writes or its closing. That disk is here, so the replay takes the closed file for whole (`_open_again`, _worker/effects/files/opening.py).

**Fix.** Each attempt logs its disk as it first writes to such a file, and a truncation logs its own. A replay that comes to another disk there writes from then on. See [A change of disk](../a-change-of-disk.md).

**Test.** `tests/bugs/disks/output_closed_elsewhere_is_short_on_its_return.py`.
