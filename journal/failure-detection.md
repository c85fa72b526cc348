# Failure detection: neighbours suspect, the leader decides

**Problem.** Heartbeats to the leader cost it in proportion to the cluster. But if any watcher's word is enough, one
broken link kills a healthy node, which restarts, rejoins and is killed again.

**Choice.** Each node beats to two neighbours on a hashed ring, four times a second, and reports a second of silence
or a refused connection. The leader pings the suspect, and declares it dead after 600 ms or its own refusal. It waits longer
[when the living are slow too](congestion.md).

- Joining needs a round trip with the leader too, so a node that was declared dead stays out until the fault heals.
- A beat says whether the other side's beats are arriving, or a node that can send but not hear would live for ever.
- The leader also pings a dead node's neighbours, since they may have died with it and now have no watcher.
- All timers run on a clock that moves at most 300 ms between two calls, so a paused observer accuses nobody.
- Every message carries the sender's version. News goes down a tree, and whoever finds itself behind pulls.

**Figures** (simulated, messages under 1 ms, CPU free), from `cargo test -p upwell-coordinator -- --nocapture`:

| | |
|---|---|
| A killed node is out of the view, leader or not, with no other traffic | 150 to 235 ms |
| A silent one | 1.5 s, or 1.9 s if it led |
| 43 of 300 nodes go silent together | 4 views |

[crowds](crowds.md) has the figures for 2,000 nodes.
