# F7413: power cut hides flushed lines from their writer

**Found by** a tester. WRONG, in silence, from one power cut. An actor keeps a file open with "w" on its machine's disk, and each call flushes a line to it. The power fails, and the machine comes back. The replay puts the lost lines back only at that handle's next write. A call that first reads the file by its name finds it empty, and a copy of it is empty for good. Right: the three lines that answered calls had flushed. The control has no fault.

**Cause.** 

**Fix.** In another era, left-out writes are made as soon as the replay has ended, ahead of any new request.

**Left.** While a recovered actor has had no new call, others see the file as the power cut left it.

**Test.** `tests/bugs/disks/power_cut_hides_flushed_lines_from_their_writer.py`.
