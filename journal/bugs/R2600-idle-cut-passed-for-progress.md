# R2600: a warm task crashed at its marker without end

**Found by** the author of cuts, in a loop of the program for [R1908](R1908-marker-finds-no-waypoint.md). Its fifth round hung in both of two runs.

**How it showed.** A task that had drawn natively left a marker and crashed. It was restored over sixty times, and never went back far enough to see the marker.

**Cause.** A chain goes back only if a restored process crashes without another cut. But each sent one. A warm task's chain rests on earlier tasks' deltas, and to release those after the restore was an output. A cut that had been in reserve also called for another.

**Fix.** Neither takes a cut now (`session/src/gate.rs`).

**Test.** `steps/warm_task_crashes_at_its_marker_for_ever.py`. Before the fixes it gave a wrong key, which was not traced to this bug or to the next.
