# S4: a node took over the folder of another user, or of another cluster

The first half is [X2](X2-strangers-key.md). Given another cluster's folder, a node neither joined nor said why, since nothing
compared the folder with the key.

**Found by** the audit of `d39d859`.

A folder now has a file `fingerprint`. A node refuses one that has data and names another cluster. The value is written twice, so
that damage is mended and not taken for another cluster.
The file `id` likewise has its value three times, and goes by the majority.

Tests: `tests/bugs/membership/node_takes_folder_of_another_user.py` and `node_waits_in_folder_of_another_cluster.py`.

Format: one more file in a node's folder. A folder without it is given one, and an `id` of one line is still read.
