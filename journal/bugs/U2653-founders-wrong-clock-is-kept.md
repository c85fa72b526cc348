# U2653: a founder's clock that was corrected sets monotonic time back at the next power cut

**Found by** the tester of the operator's tools.

**How it shows.** The founder starts an hour fast, and NTP corrects it. After a power cut every clock is right, but tasks' `time.monotonic()` goes back an hour, and a recovered actor's does not. That drops every fresh report as old.

**Cause.** The cluster's configuration keeps the founder's boot by its wrong clock. The nodes' corrections are only in memory.

**Fix.** Every five seconds, and whenever its wall clock jumps, a node notes the cluster's time beside its wall clock's in its folder (`crates/runtime/src/timekeeper.rs`). After a reboot it adds what its wall clock has gained since, and at least ten seconds.
So time goes back for no setting of the clocks, even if [all are slow](U2553-slow-clock-wins-after-a-power-cut.md). A status carries the node's reckoning too, so a script under `upwell run` follows.

**Rejected.** A floor in the coordinator's state: that is a Raft entry every few seconds, and a node needs no peer to read its own note.

**Cost.** One small synced file every five seconds, off the node's thread. A wall clock that is fast after a reboot of every machine still looks like a longer outage. A disk that refuses the note leaves the floor where it was.

**Tests.** `clocks/founders_corrected_clock_sets_time_back.py` and `clocks/slow_clocks_set_time_back.py`.
