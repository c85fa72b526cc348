# F7027: overwritten log is left out of snapshots

**Found by** a tester of 0.3.0. LOST data. One ordinary fault: a machine dies. An actor makes a file on its machine's disk by appending to it, and later copies a longer one over it, as when a log is restored. It gets a snapshot, and is recovered on another machine. The file there has only what was appended at first, and a warning calls it "another file". Right: what was copied. A task with a savepoint loses it in silence. The control makes the file by "w".

**Cause.** `owned.appended` counts the bytes that the work has appended to a file that it made, and only an opening resets that. `_disown_shared_logs` finds the file larger, takes it for a log that others share, and carries only the old lines.

**Fix.** Any change to a path other than an append ends its count (`owned.note_handling`).

**Test.** `tests/bugs/appends/overwritten_log_is_left_out_of_snapshots.py`.
