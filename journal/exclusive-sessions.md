# One rule for a task that steps an actor

These have since been [deleted](bugs/R7-lapsed-session.md), because they could change a reply that had been read.

**Problem.** [Bookings](bookings.md) and [hotlines](hotlines.md) were built one after the other, and so were four mechanisms
with four names: streak, booking, hotline and leash. They rested on one argument, but no one place stated it.

- The limit of 32 unsaved calls was enforced by two algorithms. The node kept the records of the last 32 calls. The task's
  process counted calls, and kept the numbers of every eighth.
- What ends a run of calls was written three times. The tables looked at calls. The node ended a run at a `wait`, or a `get` of
  anything else. The process had a list of the requests that did *not* end one. Safety needed each list to contain the one
  before it, and nothing checked that.

Bookings, hotlines and kept children had caused 12 of the [audit's](audits.md) first 28 findings.

**Chosen,** in `9ebfc0b6`. There is one *exclusive session*, with one rule, in `crates/protocol/src/exclusive.rs`. Its `Speculation` holds the
window and says which requests end the session. The node keeps one for each step, and marks calls by their records. A task with a
*direct channel* keeps one too, and marks them by request numbers. When the node opens a channel it hands the window over half
empty, and the task fills in marks for the calls before. In the tables, three variants that each had their own fields became one
session with a phase: preemptible, direct or recovering.

**What changed in behaviour.** The lists had differed on requests that neither author had thought about, and each had to be decided.

| A task in a session | The node | The task's process | Now |
|---|---|---|---|
| Makes an actor, kills one, or looks up a name | went on | closed the channel | ends the session |
| Yields an item, flushes, or asks about the cluster | went on | closed the channel | goes on |

A kill may itself be waiting for the session to end, so the first belongs with the waits. An item is no different from a put.

**Other designs, not built.**

- *Only the task keeps the rule,* on every path. The node would have to trust a worker to hold back a reply that it had been sent,
  and would still need the list of endings to tell when a re-run has caught up.
- *Only the node keeps it,* and grants the task credit for so many calls. But a grant cannot say what ends a session, and the task
  must know that before it reads its next reply, which is before the node has heard. So the process needs the rule either way.
- *Always a channel.* A session's first two calls, calls with large replies and actors that may not be restarted go through the
  node, and would each wait for a save again.

A pause is deliberately not symmetrical. The first run ends its session after half a second, and a re-run is given ten, since a
re-run that is merely slow must not let another caller in early. That is why `is_ended_by` takes no time.

**The seeds did not check the window.** With the task's check of it removed, 1,500 random seeds passed: a crash must come just
while more than 32 calls are unsaved, and another caller must get in. Only one named case was aimed at that. The simulator now counts,
from the wire, how far ahead of the log each direct call is made, and whether its session had ended.
Seed 579 then catches that bug (`speculate-past-the-window`), and seed 130 a `wait` that does not end the session
(`speculate-past-a-wait`). The command is `python3 crates/sim/plant_bugs.py NAME`. The four older bugs that are planted in this
mechanism are still caught, but two of them rarely: by seeds 2351 and 4011. So the script now tries 6,000 seeds, not 3,000.

**Cost.** None that we can measure. This is useful utilisation in five runs of each commit, taken in turn on an otherwise idle virtual
machine of 32 cores, whose host had other tenants and took 11 s from the worst run:
`python -m benchmarks.training --seconds 4 --seed 7 --declared --share 0.9 --nodes 4`.

| | Median | Runs |
|---|---|---|
| Before, `680ea434` | 84.9% | 83.5, 84.9, 77.9, 85.5, 84.9 |
| After, `1124a45f` | 84.6% | 85.5, 83.6, 84.6, 84.3, 85.4 |

**Wrong guess.** We expected the merge to remove some hundreds of lines. It added about a hundred, the simulator's new check
included. What it removed is the need for three places to agree.
