# S4553: displaced actors went to cold nodes, were not counted, and never spread again

**How it showed.** A lost actor went to the node that had just joined, and waited 12 s for its Python. After `upwell down` and `up`, a full cluster had three CPUs free and started three more actors.
And when drained machines were replaced, every actor stayed on the few that had been left.

**Cause.** A node's report said only what was free. A displaced actor left a core to tasks, which then looked free to all. Nothing ever moved a running actor but a drain.

**Fix.** [Spreading again](../spreading-again.md).
