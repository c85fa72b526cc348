# B7155: data loader takes a second a batch

**Found by** a tester of 0.3.0. Broken PROMISE of speed, with no fault. One call of an actor reads 20 small batches from a `DataLoader` with two workers. Seen: about a second for each batch, inside the one call. On a private node the whole call takes under a second. A training job had no warning in two minutes; another had one that blamed `getrandom`. Right: a few snapshots for the call, or at least a warning that names the workers, and a line in docs/libraries.md. The control has no workers.

**Cause, from reading.** Each tensor travels in a new file under /dev/shm, and its descriptor over a new local socket. A child's every change to a file waits for an output snapshot of all three processes.

**Fix.** None yet. The tester proposed: let a child's file that is unlinked before anyone else can see it wait for nothing.

**Test.** `tests/bugs/libraries/data_loader_takes_a_second_a_batch.py`.
