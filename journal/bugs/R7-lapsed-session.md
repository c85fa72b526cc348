# R7: a lapsed exclusive session changed a reply that had been read

**How it showed.** A declared task stepped a declared actor, and their node died. One step of the re-run took 25 s. Another caller was let in,
and a call that had been answered once got another reply.

**Found by** the audit of `d39d859`.

**Cause.** The task had been shown replies that were not saved. Only its re-run could give them again, so others were shut out until it had
caught up, and ten seconds of quiet were taken for proof of that.

**Fix.** An actor's reply is shown only once it is saved. [Exclusive sessions](../exclusive-sessions.md) are deleted, and with them the
speculation window, [direct channels](../hotlines.md), trays, held kills and cancellations, and the watch for hung actors.

**Tests.** `tests/bugs/client/lapsed_session_changes_replies.py`. `tests/test_stepping.py` has what users could see of sessions, and that no reply
comes while the node is frozen. The simulator's planted bug `show-a-reply-unsaved` is the old behaviour without its recovery.

**Cost.** Each step of a declared rollout passes through its node and waits for one save. In a program that runs ahead it passes through the node,
but waits for no save. The figures in `docs/` for declared rollouts and for running ahead were measured with direct channels, and not again.

**Format.** Gone are `Op::Direct`, `Saw` and `ChannelClosed`, the replies and frames that opened a channel, the records `OpenChannel`, `CloseChannel`,
`Hung` and `EndRecovery`, `Errand::EndRecovery`, `Remark::Tally`, and the fields of jobs, actors and calls that sessions used.
