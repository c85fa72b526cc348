# F7406: power cut takes writes after a header

**Found by** a tester. LOST, in silence, from one power cut. An actor keeps a file open on its machine's disk. Each call updates a count in its header, adds a record and makes a call. The power fails in the first call after a checkpoint, and the machine comes back. The replay takes the header that the checkpoint had synced for another's version of the file, and so makes none of the lost writes again. The call returns, and its record is not there. Right: four records. The control has no fault.

**Cause.** 

**Fix.** As for [F7404](F7404-output-is-spliced-from-two-attempts.md).

**Test.** `tests/bugs/disks/power_cut_takes_writes_after_a_header.py`.
