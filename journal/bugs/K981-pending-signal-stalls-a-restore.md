# K981: a restore waited for ever if a child had a signal pending

**How it would show.** A shell whose command ends during a pause has `SIGCHLD` pending in that cut. No worker could then be restored from it, and none gave up.

**Found by** reading, for calls that a stopped child is made to make and that its filter would hold.

**Cause.** A restored child was made to send itself those signals. Since [A2](A2-kills-redraw-inputs.md) its supervisor holds each such call for the worker, which was the one waiting.

**Fix.** The restoring process sends them.

**Test.** `tests/bugs/processes/child_with_a_pending_signal_is_never_restored.py`.
