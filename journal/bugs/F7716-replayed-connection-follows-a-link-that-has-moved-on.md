# F7716: replayed connection follows a link that has moved on

**Found by** a tester. LOST commits, which go to another's database, in silence. One ordinary fault: a node dies. Default settings. An actor connects to `latest/results.db`. A newer run then points `latest` at its own folder. After a death the actor's later rows are committed to the newer run's database, and its queries answer from that. Right: it keeps its own, as it does with no death. The control kills nothing.

**Cause.** A replay connects for real only when it goes live, by the path that the user gave (_worker/effects/sqlite/file_connections.py), and the log does not say which file that was. It is the SQLite shim's own form of `ordinary/log_follows_a_link_that_has_moved_on`, in other code.

**Fix.** The log has the path to which the links led. Once they lead elsewhere, a replay, a restored connection and each commit's witness use that one.

**Test.** `tests/bugs/sqlite/replayed_connection_follows_a_link_that_has_moved_on.py`.
