# S7006: crash is blamed on the call before

**Found by** a tester of 0.3.0. ERROR in place of a result, with the call's effect LOST. It takes no fault but one call that ends its worker. Seen, with default options: a call puts or returns 25 MB and ends well. The next call, which was already queued, ends the process (`os._exit`, a C library's `exit`, or SIGKILL). The *first* call raises `CallCrashedError`, and the actor goes on without its effect. Right: only the crashing call fails, as it does with a small value (the control). Also seen, 3 times of 3: with `max_restarts=0`, `weights.remote()` followed by a `stop.remote()` that calls `sys.exit(0)` gives `ActorDiedError` for the weights. And once: a call that had already called another actor was left out all the same. In an async actor, twice of twice, every call that overlapped the crash failed too, since the worker's last words are in that backlog.

**Cause.** The worker goes on to its next call while the put or the result waits in the session's backlog for its copies. `SessionRouter::detach` (node/src/shard/sessions/session_router.rs) drops that backlog, with the `Finish`, so `Death::in_actor` (execution/blame.rs) blames `instance.running()`, which is still the earlier step. Each retry is sent both calls again, and ends alike. The same dropped backlog is the cause of exit_drops_submitted_calls. With `UPWELL_WORKERS_WAIT=1` the put is spared, and the large result is not.

**Fix.** That of [S7000](S7000-exit-drops-submitted-calls.md): the result is logged first, so the call that was running is the one blamed. The worker's last words now wait until its socket has taken them.

**Test.** `tests/bugs/steps/crash_is_blamed_on_the_call_before.py`.
