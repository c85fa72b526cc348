# S7000: exit drops submitted calls

**Found by** a tester of 0.3.0. LOST, silently. It takes no fault: a task that ends by `sys.exit` or `os._exit`, with default options. Seen: a task hands 20 MB to an actor, makes a small call, prints, and exits with 7. Neither call ever reaches the actor, in any of its four attempts. The same happens to an actor that calls `os._exit`, and to a worker that signals itself. Right: each arrives once, as with `UPWELL_WORKERS_WAIT=1` (the control), or with a small argument.

**Cause.** `exit_group` is harmless to the output gate (interpose/src/x86_64/table.rs), and a fatal signal to oneself passes too. The requests wait in the session's backlog behind the copying of the large argument, and `SessionRouter::detach` (node/src/shard/sessions/session_router.rs) drops that backlog when the worker goes. Submitted scripts lost nothing.

**Fix.** The node serves all that a worker had sent before it judges its end. [A worker's end](../a-workers-end.md) has the options, and what is left.

**Test.** `tests/bugs/steps/exit_drops_submitted_calls.py`.
