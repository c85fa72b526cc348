# Real faults on one computer

**Problem.** SIGKILL alone is a gentle fault: the page cache keeps every unsynced write, and the kernel tells the peers
at once. And a cluster that has hung can be shaken loose by the next fault, so a run that only checks at its end passes.

**Disks.** A small tmpfs can fill up, but cannot fail or forget. So each node has ext4 in a loop-mounted image, and the
`EXT4_IOC_SHUTDOWN` call stops it without a flush. Under a live node that is a disk whose syncs fail; after a kill it is
a power loss. Tried by hand, a synced file survived it and an unsynced one did not. The price is that the run needs root.
The images are in memory, so syncs are quicker than a real disk's, and the window for losing one is narrower.

**What failed.** The first run could not bring a failed disk back. `ip netns exec` copies the mount table, so every other
node kept the dead file system mounted. Processes now enter only the network namespace, with `nsenter`.

**Progress** is checked after every storm, in quiet, rather than once at the end.

**IDs.** Clients note a ref's ID without `hex()`, which waits for a save and pins the value. Calling it on every ref
would hide both an early acknowledgement and an early collection.

**A wrong guess.** Tasks with no retries at first took no arguments, since they were there to test the loss of machines.
The first run passed, but a node's log showed that it had ended a session over a damaged blob. With arguments, the next
run showed that this used up a retry. [The audit](audits.md) has the results, and [some failures came and went](failures-that-came-and-went.md).
