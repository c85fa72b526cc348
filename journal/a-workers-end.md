# A worker's end is an output

**The problem.** A worker that runs ahead goes on from a request as soon as it is sent. The node may keep that request in the session's backlog for a long while, until a large argument has its copies. When the worker ended, the backlog was dropped.
So calls that had returned were lost ([S7000](bugs/S7000-exit-drops-submitted-calls.md)), and an earlier call was blamed for a later one's crash ([S7006](bugs/S7006-crash-is-blamed-on-the-call-before.md)).

| Option | Outcome |
|---|---|
| A worker's exit waits at its gate | Not built. It covers `exit`, but no signal, and no kill for memory |
| After a crash, send one call at a time | Not built. It puts the blame right, and still loses the calls |
| **The node serves the backlog, and then judges the end** | Chosen. It is one place, and does not care how the process ended |

`SessionRouter::handle_end` keeps the session until its backlog is empty. The worker's last words wait until its socket has taken them. A worker that has gone on from a snapshot waits for its next eight submissions, as it may be about to crash again.
The order that lets an ending actor clean up opens its gate for good, so that is sent only once the log is saved ([S7007](bugs/S7007-ending-actor-passes-the-gate.md)).

**Cost.** The recovery from such an end begins later, by the time of those copies. A worker that lives pays nothing. It was not timed.

**Left.**

- What a worker has not yet written to its socket is lost if native code calls `_exit`, as it is at a SIGKILL.
- A worker that its own node kills loses its backlog. Nothing has shown those requests, and its replay makes them again.
- A submission that is held for an output snapshot is lost to a fault, if the step has no retry left.
