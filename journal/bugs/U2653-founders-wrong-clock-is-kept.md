# U2653: a founder's clock that was corrected sets monotonic time back at the next power cut

**Found by** the tester of the operator's tools.

**How it shows.** The founder starts an hour fast, and NTP corrects it. After a power cut every clock is right, but tasks' `time.monotonic()` goes back an hour, and a recovered actor's does not. That drops every fresh report as old.

**Cause.** The cluster's configuration keeps the founder's boot by its wrong clock. The nodes' corrections are only in memory.

**Still open.** No fix has been tried. It needs a stored floor for the cluster's time, which would also mend [a majority of slow clocks](U2553-slow-clock-wins-after-a-power-cut.md).

**Test.** `operator/founders_corrected_clock_sets_time_back.py`.
