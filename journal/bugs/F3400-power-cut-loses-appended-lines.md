# F3400: a power cut lost appended lines that had been acknowledged

**Found by** the observer of what tasks show while their node is lost.

**How it showed.** A task appended ten lines by `os.write`, and power failed after the fifth. It was recovered and returned, with no warning. All lines but the first of those five were gone, or were zeros.

**Cause.** Only a run's first append was synced. The others were logged as done, and a replay took a logged append for present if its disk was the same.

**Fix.** [The node makes appends](../node-appends.md), and the log keeps their bytes until the file is synced.

## A deferred append that cannot be written

Its step had been told that it was made, and could read the file back or return while it was missing. The log now keeps whose it is (`Duty::Late`). That work item's outputs, and whatever else waits for its deferred appends, wait until it is written, with a warning.
One whose later append has raised the error goes on, since it may be about to make room. To fail the step in place of the wait would have a replay leave out a call that has changed its actor.
A second reading lost no line. It found that such a task ends only by `cancel(force=True)`, and waits on if its file is removed.

Native code's deferred appends were dropped, and only a later append had the error. They are now tried each second until they are written or one has, and that process defers no more.

## A truncation from outside

If it left the last synced append, and the node died, the lines that it had cut off were put back. A mark now names the boot and the mount that it was set through. While those last nothing that was written has been lost, so what has gone stays gone.

**Given up** where the mount is another, or Linux is older than 6.8 and gives it no lasting number. A power cut that takes the last lines, and a truncation of those just before a power cut, leave the same disk and the same log. A container's new mount cannot be told from a new mount after a disk was cut off, and to guess wrong there would lose lines.

**Tests.** `appends/deferred_appends_fail_unseen.py`, `trace_cut_short_stays_short.py` and `appends/deferred_native_appends_fail_unseen.py` show those. `appends/power_cut_loses_appended_lines.py` and `power_cut_under_a_shared_trace.py` show the bug. `appends_meet_a_full_disk.py`, `truncated_trace_stays_empty.py`, `appends/hot_loop_looks_at_its_trace.py` and `appends/hot_loop_loses_its_machine.py` guard against what the fix could break.
