# What `upwell up` remembers, and why

A local cluster stands in for real machines in tests, so its nodes are killed, frozen and robbed of their disks, and many
clusters share one machine. These choices were reasoned, not measured.

- **Only the first start founds.** "Found if the folder is empty" would let node 1 start a second cluster under the same
  key after losing its disk. The cluster's file says `founded` once the first `up` has succeeded, and then no node is
  ever told to found. Before that nobody has the address, so a failed or interrupted `up` is discarded whole.
- **Ports are fixed, from a random place in 10000–29999**, so that the address survives restarts and no outgoing
  connection takes the port of a node that is down. Commands that run at once keep apart by holding an abstract socket
  named after each port. A later cluster can still, rarely, take a dead node's port; `up` then fails with that node's log.
  A loopback address for each cluster would rule that out, but tunnels and people expect 127.0.0.1.
- **A process is its PID, its start time and the boot's ID**, kept outside the node's folder. A lock in that folder would
  vanish when the folder is emptied, and a PID alone could make `down` kill a stranger.
- **Ready means able to lose a node**: in every node's view, every shard is at home with all its proven copies, and the
  voters and global schedulers are seated. A test may then kill anything the moment that `up` returns.
- **`status` keeps a dead node's last PID**, with `alive` false. A null there is worse: `psutil.Process(None)` is the caller.
