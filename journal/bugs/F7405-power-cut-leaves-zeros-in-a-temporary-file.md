# F7405: power cut leaves zeros in a temporary file

**Found by** a tester. LOST, in silence, from one power cut. A task writes its output to a `NamedTemporaryFile`, makes a call on the way, and then puts it in place by `os.replace`. The power fails before it has closed the file, and the machine comes back. The task returns, and the file has zeros for all that it wrote before the cut. So has one of `mkstemp`, and one that is opened with "w+" and locked. Right: all of the bytes, as a file that is opened with "w" has. The control has no fault.

**Cause.** 

**Fix.** Such a handle keeps its left-out writes too. In another era it makes those again in whose place the file has zeros or nothing. A new temporary file is synced, as any other is.

**Test.** `tests/bugs/disks/power_cut_leaves_zeros_in_a_temporary_file.py`.
