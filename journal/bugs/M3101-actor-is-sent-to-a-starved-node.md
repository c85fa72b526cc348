# M3101: an actor that has lost its node may be sent to a starved one

**Found by** tracing the stalls of `fifty_deaths_jam_the_leader.py` ([N1](N1-jammed-leader.md)).

**How it shows.** All fifty nodes were buried within ten seconds, and four simulators of five went on. The fifth was sent to the leader's node, which has 2% of a core, and stood still to the end of the run, in both runs that were traced.

**Cause.** That node's thread for large values got 5 ms of each second, and was still receiving, presumably the actor's image. Among eight nodes, where the starved one kept a copy of the shard, the same move took 2.5 s.
The global scheduler goes by free resources, and nothing tells it that a node is starved.

**Fix.** A node that keeps waking late [says so](../spreading-again.md), and is passed over. That is shown on six nodes, of which one is paused for nine tenths of the time.
