# F257: a replay that says something else over TLS raises

**How it showed.** A task sent a mail by `SMTP_SSL`, with a thread's native ID in its text. After its worker's death it raised. Before TLS was recorded (F12), it had returned, with the mail sent twice.

**Found by** programs written to test the fixes to files.

**Cause.** A replay that departs from the log connects after all, and needs the answers that it has already used to come again (`_worker/inputs/conversations.py`). A greeting with a session's number does not. Bare sockets had this already.

**What stayed open** (`replay_says_something_else_over_tls.py`). To go on regardless would build on answers of another session. The cure is to run the step once more without that entry, which has not been tried.
TLS stays recorded, since otherwise every such conversation is sent twice, in silence.

**Fix.** The replay marks that entry void, and gives way to another worker, which holds the conversation afresh. Its program is warned, as for any that [was under way](../unknown-outcomes.md).
A call that has been answered can log nothing new. If that says something else, it rests on what was neither recorded nor saved, which is [R540](R540-no-cut-can-be-had.md).
