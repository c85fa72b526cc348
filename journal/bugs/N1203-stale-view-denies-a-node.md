# N1203: a node that was cut off denied that a newer one existed

**How it showed.** `ObjectRef.from_hex` said that a saved ID was not of this cluster. A task that was pinned to the new node failed for good.

**Found by** the tester of partitions.

**Cause.** Both took a second or two without news as proof.

**Fix.** A node says so only once most voters have answered, after the question arose, that they have accepted nothing later than its view. Until then it waits.

**Tests.** `partitions/cut_off_reader_denies_a_saved_id.py` and `cut_off_node_denies_a_newcomer.py`.

**Cost.** An ID of another cluster gives its error only while most voters are in reach. It comes after one round trip, where it took 2 s. There are two new messages and a new request.
