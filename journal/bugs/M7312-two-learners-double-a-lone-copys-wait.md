# M7312: two learners doubled a lone copy's wait

**Found by** a tester of 0.3.0, on a hundred nodes. After two racks' loss, shards with one copy left saved nothing for about 10 s.

**Cause.** Such a shard saves again once one learner has all of it. Its primary fed two at once, and they shared its link. No timer is involved: an empty shard is back in milliseconds.

**Fix.** The first learner to greet a lone primary has a head start. The others are sent nothing until it is whole, stalls for a quarter of a second, or has had 5 s.
A shard that fits one window and has no blobs needs no turns, nor does a node that was in sync until lately.

Nine nodes on one machine, with the primary's link held to 400 Mbit/s, and both backups killed. Each figure is one run of the next task's wait.

| The shard holds | The link needs | Before | After |
|---|---|---|---|
| 100 MB of small values | 2.0 s | 4.2 s | 2.2 s |
| 200 MB of blobs | 4.2 s | 8.3 and 9.0 s | 4.5 and 4.5 s |

**Cost.** If the first learner is slow but makes progress, the shard waits up to 5 s longer. The third copy comes no later where the link is the limit.

**Left.** The wait still follows the shard's size, so a large one misses 5 s. It has been run only on one machine.

**What failed.** At first small shards took turns too. That changed the order of a cluster's start, and the simulator's `a_machine_that_freezes_keeps_no_other_waiting_for_a_quarter_of_a_second` then saw a wait of 1 s.
It passes now that they don't. But so long a wait, which is the eviction's timeout, still shows in 3 of 48 cases with other seeds (9, 13 and 19, all with `memory` durability). Its cause is unknown.

**Test.** `a_lone_copy_gives_one_learner_a_head_start_but_does_not_wait_long_for_it`, in `crates/store/src/copies/tests/scenarios.rs`.
