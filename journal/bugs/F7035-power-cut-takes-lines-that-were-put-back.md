# F7035: power cut takes lines that were put back

**Found by** a tester of 0.3.0. LOST data, in silence. Two ordinary faults: a machine dies, and the next one loses power within about 30 s. An actor has appended 50 lines to a local log, and is recovered on another machine, which puts them back and answers a call. Power fails there. After the next recovery the log is empty, and the actor reads that. Right: all 50 lines. B5950's page admits the hole ("Not tried"). The known issues do not list it. The control kills the second machine's processes, and leaves its disk alone.

**Cause.** `append_again` does not sync. The attribute that says how much the file has been given reaches the disk with ext4's journal, and the bytes only later. So the next replay adds nothing.

**Fix.** The count has a checksum of the file's last bytes (`replay/progress.py`). If that no longer holds, each piece is looked for by its bytes. What a replay has made again is synced ahead of the next checkpoint. A sync for each piece was weighed, but would make a replay as slow as the disk.

**Left.** After such a power cut, another's equal line may pass for one that was lost.

**Test.** `tests/bugs/appends/power_cut_takes_lines_that_were_put_back.py`.
