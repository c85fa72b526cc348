# N2204: a joining node looks its cluster's name up only once

**Found by** the tester of partitions, as a lead from the source.

**How it showed.** A node that started while its `--join` name led to a dead address never joined.

**Cause.** The command resolved the name, and the node had only addresses.

**Fix.** Until it is a member, a node looks the name up every 3 s, and knocks at what it finds too.

**Test.** `tests/bugs/partitions/node_never_looks_its_name_up_again.py`.
