# F911: a replayed call saw the file that a later one had made

**How it showed.** An async actor's call listed a folder, and then waited. The next call began a file there, and the worker died. The first call's replay found that file, and it was empty.

**Found by** [the workloads on real libraries](../library-workloads.md), as `NpzSpool-async-storm`. With sixteen kills it was wrong in three runs of three.

**Cause.** To begin a file afresh waited for a save only if its own call had read something.

**Fix.** It does if any other has, too. A first try asked the session for tapes with news, and missed those that the gate was holding for a cut.

**Test.** `files/call_sees_a_later_calls_file.py`.
Four runs of four with sixteen kills were then exact.
