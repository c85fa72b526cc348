# A7: one broken link stopped a driver for as long as it lasted

**How it showed.** The link broke between the leader and a driver's machine. That node was declared dead, and its shard went to the leader.
The driver got nothing done for 48 s, though five other nodes were in reach.

**Found by** the audit of `d39d859`.

**Cause.** The leader alone judged who is alive, and joining took a round trip with it. Only letters and blobs went round a broken link.

**Fix.**
- A suspect that is slow to answer is also pinged through the other voters. An answer through half of them acquits it
  (`coordinator/src/relays.rs`). That also spares a living node when it is the leader's own dials that are slow: see [N1](N1-jammed-leader.md).
- A node that the leader has not answered for a second asks to join through the voters, and half of them are enough again.
- A stand-in that gives up on a shard's home node hands the shard to a backup, which may reach it.

**Tests.** `partitions/broken_link_to_leader_stops_driver.py`, and `a_node_that_cannot_reach_the_leader…` in the coordinator. A first
version of the program was often right without the fix, since the shard may go to a third node. Its tasks now need the driver's machine.

**Cost.** Up to four more messages with each ping of a silent node. A shard whose home is slow to catch up changes hands at each eviction.
Neither is measured. There is a new message.

**A driver with no node on its machine** reached its shard's primary only directly, and waited until the link was mended. Now, when its connection has timed
out and the primary does not answer, it goes through the last node that did. That node only copies bytes (`runtime/src/net/relay.rs`), and is left if it is declared
dead. The test is `partitions/broken_link_stops_driver_without_node.py`. The driver loses about 15 s, and keeps to the longer way until that connection ends.
There is a new `Hello`. At first only silence counted, so a firewall that refuses left the driver waiting. Now any failure to connect does, which costs one more
question each round while a primary is dead (`partitions/firewall_refuses_driver_without_node.py`, in which the node between then hangs too).

**Left.** A new node that knows no voter but the leader must reach the leader.
