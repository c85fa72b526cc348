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

**Tests.** `scale/fifty_deaths_jam_the_leader.py`: all fifty were back 16 s after the thaw, and 4 s after it once they could also
[join through the voters](A7-link-to-the-leader.md) (one run each). Those in `door.rs` take the door's turns by hand, and there is one in `peers.rs`.

**Cost.** A peek and a `poll` for each caller (not measured). After a long partition a node may wait 2 s before it dials again.

**Tried before.** A limit of 30 s cures the program, and only moves the threshold. Ending the loop of redials alone did not help.

**Left.** It has not been run on 2,000 nodes.

**Open again, in part.** CI found a stall of 34 s at `12cf5092`, where the program allows 30. It passed in CI at `5b4d25da`, so this may have come with a later fix; that was not bisected.
After the fix for N861's idle fork servers it was 33 s on a quiet machine, and 33 and 29 s on a busy one. Every node rejoined, and every answer was right.
In the last two, the leader's turns took 1 to 4 s. It stayed the leader, checked on the frozen nodes within 2 s in the one run whose log was read from its start, and had declared none dead after 20 s. So their simulators went on only 6 to 11 s after the thaw, or later.
In the first two all fifty were known dead, and those stalls were not traced. No fix has been tried. A leader whose turns are that slow should hand over.

The program is now expected to fail now and then, but only by that stall, and only if every simulator then goes on with the right count. A node that stays down, a wrong answer or a hang still fails it.
