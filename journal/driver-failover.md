# How a driver follows its shard

**Problem.** A killed node closes its sockets, but a frozen or cut-off one just goes quiet, and so does a healthy one
during a long task.

**Options.** A timeout raises false alarms. A ping proves that a node is running, but a cut-off primary answers pings.

**Chosen.** After half a second of silence while something is awaited, the driver asks other nodes for their view. It
leaves only when a newer view gives its shard another primary, and never attaches on the word of an older view than it
has seen. Prints and timed-out waits do not count as breaking the silence, since a cut-off node can produce both.

**A cost.** A driver keeps its own copy of each large value until that is saved. Sending it again from the old node's
shared memory would spare the copy, but nothing stops that node from having reused the room. Workers and embedded
drivers never change nodes, and copy once.

**Loans.** An array must not change under its reader when a session ends. So a loan keeps both the mapping and the
socket open, and the node takes loans back only when the socket closes.
