# S7008: script killed as it reports loses its snapshots

**Found by** a tester of 0.3.0. WRONG answer in silence, or an ERROR. One ordinary fault: a submitted script's worker is killed as it ends. It has the signs of the promise check's untraced failure (seed 9301, listed under B6704). A script prints six keys that it has drawn natively, and then a long report. It is killed while its result is being stored, and runs again from its start. The job ends with status 0. `upwell logs` has the first keys, which anyone could have read, and `upwell wait` six others. A script that has written its draws to a file fails for good instead. That needs no long report: 14 of 132 small scripts failed so, when killed at a random moment of their ending. Right: it goes on from its last output snapshot, as it does if it is killed a moment earlier. The control kills nothing.

**Cause.** An ending script owes its node the notice that its snapshots are out of date. The result counts as an output (crates/session/src/gate.rs), so the notice is sent ahead of it (gate.rs), and takes effect by itself. The trigger was the script's last output, which it stores on its lease as it ends: the gate took that for an output of its step.

**Fix.** What an ending script stores on its lease no longer makes its snapshots out of date, since only its result can show that. The result goes with its checkpoint, ahead of the notice.

**Test.** `tests/bugs/jobs/script_killed_as_it_reports_loses_its_snapshots.py`.
