# M7303: recovered actors filled the machines that were left

**Found by** a tester of 0.3.0, on a hundred nodes. With half of the machines off, the rest took all 2,000 simulators and ran out of memory. The kernel killed 22 nodes.

**Cause.** A displaced actor takes no heed of cores, and nothing looked at memory unless it had reserved some.

**Fix.** [Recovery goes by free memory](../recovering-by-free-memory.md). [M7304](M7304-kernel-kills-a-node-before-its-workers.md) is why it was nodes that died.

**Test.** `tests/bugs/scheduling/recovered_actors_fill_the_survivors.py`.
