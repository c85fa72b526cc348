# Going round a broken link

## The problem

Measured, in a run on 260 real machines: two to five at a time lost their links to about half of the others, for minutes. They
still reached their ring neighbours, their copies and the leader, so nobody was declared dead and `upwell status` said 520 of 520
ready. Overflow went on being sent to them, and tasks on healthy nodes waited minutes for letters. Nothing was lost. No warning named
the silent peer, and `upwell explain` said only "has been running for 3 min".

The simulator did cut single links, but for five seconds at most, and it asked for results only afterwards.

**The remedy below has not been tried on those machines.**

## What was chosen

A node *doubts* a link when mail has gone unacknowledged for 300 ms, a blob has not come in 250 ms, or a global scheduler has not
answered. It probes the link, and from 200 ms later one third node per round: the two shards' backups, the voters, then the rest.
Whichever brings an echo carries the mail, placement messages and notices for that peer, in one hop. It also fetches blobs from that
peer, never by referral, since the tree of readers might lead back to the asker. The far end doubts the link when a probe reaches it
through a third node, and so finds its own way back. While a bypass is in use, it and the direct link are probed once a second, and
one direct echo ends it. A link that nobody doubts costs no message and no timer.

A job that could run where it is goes round a broken link only after a second of finding no other room. A bypass that has lasted
three seconds is reported to drivers, once by each end, naming both.

Two other ways were considered, and not built:

- **Send each retry of the mail by another way.** A peer that is merely slow would be sent its backlog again and again through
  bystanders, and blobs and placement would each need the same.
- **Declare one end dead.** The leader cannot tell which end is at fault, and the wrong choice kills half of the cluster.

Replication needed nothing: a primary already has a backup that it cannot reach evicted.

## What the simulator found

`upwell-sim --broken-links` cuts one node from up to half of the others, one way or both, and requires all work to finish before
anything is mended. Before the change, 611 of seeds 0..1000 failed. With bypasses alone 27 did, under a version that also killed a
node in clusters too small to spare one. Two faults of the coordinator were among the causes:

- **One request took every detour.** A primary that cannot reach the leader sends a request through another node every 200 ms. If it
  had lost its last backup too, that was always an eviction, which is refused, and never the proof of a learner. Each is now timed by itself.
- **A leader that could commit nothing stayed in office.** It counted the pre-votes of voters that could not hear it towards its
  majority, and its remaining followers would vote for nobody else. Pre-votes no longer count.

That moved a seed of the coordinator's own tests onto an older delay: a voter that woke from a freeze ignored its leader's pre-votes
for 1.2 s, because it still followed that leader. It now takes them as a resignation.

Now none of seeds 0..5000 fails: `cargo run --release -p upwell-sim -- --broken-links --seeds 0..5000`.
`tests/deployment/test_broken_link.py` cuts one link between real processes.

## Links that only seemed broken

On 2,000 crowded nodes, over 256 pairs warned of a link that was sound. By the code, a slow answer starts a search at both ends, and a relay's echo may come after the direct one has ended it. If the peer's relayed probe had just begun another search,
that echo made a bypass, and ended the search before it had tried the link. The bypass then lay unused, and so unchecked, and its age passed for three seconds of failure.
An echo now counts only for a search that has asked a relay, and a warning takes four rounds of probes. That this was the cause is inferred: the logs have no probes.

## What is left

- Raft is not bypassed, but [a recovery](bugs/U6-broken-link-and-restart.md) and [the leader's checks](bugs/A7-link-to-the-leader.md) now are.
  Nodes that reach neither the leader nor half of the other voters are declared dead, and if they hold every copy of a shard it waits
  for the links. The sweep mends its links early in that case.
- Reports of load are not acknowledged, so they raise no doubt. A node that reaches neither of its global schedulers, and has no other
  dealings with them, is given no overflow, and a job that only it could run waits.
- `upwell status` and `upwell explain` do not show a bypass. Only the warning does.
