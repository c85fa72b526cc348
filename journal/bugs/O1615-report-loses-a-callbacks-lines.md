# O1615: a submitted script's report lost what Tune's callbacks had written

**Found by** CI, in a program that had guarded O9. The release passes it.

**How it showed.** The script lost its process in a search, after it, and after closing its report. The report then lacked the line that a callback had written, and nothing was said.

**Cause.** We guessed that the snapshot after the search was missing, or in reserve. A trace showed that it was taken, and that a later one was restored.
The script makes a folder as a marker, and then kills itself. Since [O1303](O1303-scripts-had-no-cuts.md) a cut goes ahead of that `mkdir`, so the restored process killed itself again. The node then dropped the *whole* chain as doomed, and replayed a history that lacked the callbacks.

So it was no bug of Tune's. Any work that needed cuts, left a marker and crashed once was replayed across outputs that no replay could repeat: an actor died, and a task mixed two runs. [R540](R540-no-cut-can-be-had.md) had listed that.

**The rule:** a snapshot that covers an output is not given up for a crash that came later.

**Fix.** A cut that goes with no call, item or reply makes the one before it a *waypoint* (`store/src/tables/waypoints.rs`). A doomed chain that has any is kept in reserve, and a replay is tried as before.
If that differs, the chain goes back by one waypoint for each crash, at no cost in retries, and by eight at most. The process reads afresh from there, and so finds its marker. A replay that comes to a search's logged result counts as differing, and warns if there is no snapshot to turn to.

The tests found two more faults. A step that had once been shown a marker could never again turn to a reserve, even a later one. And a restored process releases the images that it came from, which at first ended its waypoints.
A third showed now and then: a step that had forgotten its inputs went back through cuts that had not, and garbled its input log. Its chain is now dropped with them.

**Rejected.** A savepoint after each search would have cured only Tune. To go back at once, with no replay, would repeat side effects that an exact replay does not.

**Tests.** `libraries/submitted_tune_script_keeps_its_report.py` and `tests/interception/test_waypoints.py`.

**Cost.** `Record::Waypoint`, some 30 bytes with each cut for a side effect. Such a crash takes up to eight more restores. What follows the marker may be done twice.

**With no snapshot to turn to,** such a replay now raises, where it warned and went on without the callbacks' work. What a live run changes is left out of the script's notes of unlogged changes: with those, `submitted_tune_run_loses_four_nodes.py` raised for a file that Tune itself rewrites.
