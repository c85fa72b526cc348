# N1: fifty deaths jammed the leader for good

**How it showed.** With 240 nodes and a busy leader, fifty nodes froze for 20 s. The leader's listen queue filled, none of them could
rejoin, and some that had never frozen were declared dead.

**Found by** the audit of `d39d859`.

**Cause.** A dial was given up after 2 s, though TCP had connected, and made again at once. The door answered in order. So once its
queue was 2 s long, it spent all of its time on callers that had gone.

**Fix** (`runtime/src/net`).
- A node's dial that has connected has no limit. TCP's keepalive ends it if the other machine goes.
- The door always empties the listen queue, and asks the kernel whether a caller has hung up before it spends a handshake on it.
- It answers the newest caller first. Drivers, commands and blob senders do have limits, and in a queue that is served in order they
  would all run out together.
- After a dial that timed out, the pause doubles up to 2 s, and is drawn at random. A refusal costs the other side nothing, so it
  is still repeated within 100 ms.

**Tests.** `membership/fifty_deaths_jam_the_leader.py`: all fifty were back 16 s after the thaw, and 4 s after it once they could also
[join through the voters](A7-link-to-the-leader.md) (one run each). Those in `door.rs` take the door's turns by hand, and there is one in `peers.rs`.

**Cost.** A peek and a `poll` for each caller (not measured). After a long partition a node may wait 2 s before it dials again.

**Tried before.** A limit of 30 s cures the program, and only moves the threshold. Ending the loop of redials alone did not help.

**Left.** It has not been run on 2,000 nodes.

## A leader that was too slow to bury anybody

CI found a stall of 34 s at `12cf5092`, where the program allows 30. It passed in CI at `5b4d25da`, so this may have come with a later fix; that was not bisected.
After the fix for N861's idle fork servers it was 33 s on a quiet machine, and 33 and 29 s on a busy one. Every node rejoined, and every answer was right.
In the last two, the leader's turns took 1 to 4 s. It stayed the leader, checked on the frozen nodes within 2 s in the one run whose log was read from its start, and had declared none dead after 20 s. So their simulators went on only 6 to 11 s after the thaw, or later.
In the first two all fifty were known dead, and those stalls were not traced.

**Cause.** The coordinator's clock moves 300 ms at most in a turn, and a slow node earns patience. So such a leader's timeouts run many times slower, and the voters wait for it ever longer before they elect another.
Simulated, a leader whose pauses have grown to 2 s took 80 s to bury a silent node.

**Fix.** A leader that has lost most of its time to three pauses of over 600 ms reports itself as a suspect, and each voter then deposes it. No voter does that twice in 30 s, since all may be starved. The same burial now takes 2 s, and the old leader lives.
To have it call itself a slow machine was not chosen: that moves its copies, and warns the user, on any host that is briefly crowded.

**Tests.** `a_starved_leader_hands_over_and_lives_and_the_dead_are_soon_buried`, and the program, which is as it was at `5b4d25da`. No real run has had turns long enough for a hand-over.
On a machine at a load of 55 to 75, with six cores' share given to the program, it passed four times of four, with stalls of 28, 26, 26 and 18 s. There `5b4d25da` failed it twice of two, since a simulator never answered, as in N861.

**The stalls with all fifty buried** are [M3101](M3101-actor-is-sent-to-a-starved-node.md).
