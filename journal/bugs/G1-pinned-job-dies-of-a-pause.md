# G1: a pause of over ten seconds killed what was pinned to that node

**How it showed.** A detached actor with `soft=False` was dead for good after its machine had frozen for 16 s. A task that pinned
its subtasks to its own node failed when it was run again elsewhere.

**Found by** the audit of `d39d859`.

**Cause.** The placer failed a pinned job ten seconds after its node was last alive.

**Fix.** Such a job waits, with a warning, until the node returns or `upwell forget` is run. A child that a job pins to its own
`get_node_id()` is placed as with `soft=True`, unless that job is pinned itself. An actor with `recovery="restart"` still fails
after ten seconds, since it has no state to keep and its library is waiting to hear.

**Tests.** `tests/bugs/scheduling/pinned_actor_dies_of_a_pause.py`, `task_pins_children_to_its_node.py`, and the simulator's chain
that is pinned to a dead node, which used to require the failure.

The simulator's random workloads pin some tasks to machines that are then destroyed or cut off. Its operator now forgets those, but only while
a job is waiting for one and every shard has a primary, so that forgetting hides no other hang or leak.
It also does so before the check that all is collected, since pinned work that nobody had waited for was taken for a leak (seed 203).

**A hole in that fix.** The engine pinned a task of its own, which asks a machine whether it could restore an image. If that machine died for good,
the task waited for ever. It now goes elsewhere, and gives no answer there: `images/asked_machine_never_returns.py`.

**Cost.** Work that is pinned to a machine that never returns waits for an operator, where Ray fails it.

**What is left.** The child and its parent are placed again separately, and may then be on different nodes. An ID that reached the
job in another way, such as from `nodes()` or a checkpoint, pins for good.
