# A declared rollout does not wait for its calls to be saved

Bookings have since been [deleted](bugs/R7-lapsed-session.md), because they were part of exclusive sessions.

**Problem.** A declared actor's reply follows from its state and its calls, but their *order* is a choice, and must be
saved before the reply is shown.

**First design: save the order while the step runs.** Steps take 2 to 10 ms and a save about 1, so nothing waits, and
nothing special happens after a crash. It is in the baseline, and lasted until `c2ab96b`. The wrong guess was that a save
which nobody waits for is free. Every step forced one, each is three syncs and half a dozen wake-ups, and with simulators
on 90% of the cores there were none to spare.

**Second: delay that save by half a typical step**, so that steps share it. Built as an experiment, which is not in the
history.

**Third: show the reply at once, and after a crash let nobody else in until the rollout has caught up.** Chosen.

29 simulators on 32 cores and four nodes, single runs of 3 s, on different occasions, with brief tasks kept at home:

| | Utilisation | Mean overhead, ms | Disk threads, % of a core |
|---|---|---|---|
| Save at once | 0.728 | 1.61 | not taken |
| Save after half a step | 0.735 | 1.51 | 42 |
| No wait, save every 20 ms (a mock-up, unsafe) | 0.784 | 1.05 | 16 |
| Bookings, save every 16 ms, with rarer checkpoints and load reports (eight runs) | 0.79–0.81 | 0.81–0.97 | 21 |

**Why not simply speculate?** Declared code dies with its node, so no driver could tell if a re-run met the actor in
another order. But a file that the rollout wrote could, and the promise is about every read.

**When has a re-run caught up?** It cannot know how far the lost attempt got, so the first attempt limits itself. It is
never more than 32 calls ahead of the log, and any other read, call or long pause makes its next call wait for a save.
The re-run ends the booking at the first of those that it meets past its history. In normal running a booking costs
nothing: another caller just ends the streak.

**What failed.** The simulator at first passed with bookings switched off, because its judge did not hold declared code to
what it had glimpsed. It does now, and a named case fails without them; 2,000 random seeds do not, so that case matters.
The audit then found three bugs in the rules for ending a booking, which are in [the early bugs](bugs/early.md).

**Kills and cancellations wait too**, but may be meant for a call that hangs. Waiting without limit would block the very watchdog that
is to end the hang. A limit of 30 s on the whole wait let a slow replay or an outage fail a call whose reply had been seen. Nothing but
time tells a hang from a call that was once quick, so the clock now runs only while an open call is in the actor's own code, and
a reply that took over half a second waits for its save. Holding every kill after a crash until all open declared calls have run
would also cover readers outside a streak, but it has no bound, and no way out if the actor has nowhere to run.

**Left open.** Only tasks book, and only for calls without ref arguments. A rollout that reads anything else between
steps gets the first design.

[Hotlines](hotlines.md) build on this.
