# N970: on a large, crowded cluster a task or actor can stall for a minute

**Found by** the main job on 64 and 250 machines. Their logs and step times point to four causes.

## A frozen node was sent the whole cluster's spillback

On 64 machines, eight simulators of 10,240 stopped between two episodes for 24 to over 60 s, though they had not moved. Each waited for one task of its last episode.
All eight tasks had been submitted between 11.5 and 13.5 s, and thirteen nodes froze at 12.

**Cause.** A global scheduler forgets a task's credit after 4 ms, and trusts a report for 3 s. So a node that froze with a free core was granted again and again, to a cluster in which every node had a queue.
The node that took over its shard got all of those tasks. It could hardly pass them on, since spillback goes only to queues of under sixteen a core. After a fault on sixteen machines one node had 380 queued, and the median 57.
That the eight were in such a pile is inferred: twelve of the dead shards had none of them, and the log of the thirteenth was cut short.

**Fix.** A node that is granted again 150 ms after its first credit, with no report between, is asked for one. Its credit then stands until it answers.
Twelve nodes of one core were offered four times what they can do, just as an idle thirteenth froze. These are the tasks that were sent to it, *measured* in six runs each:

| `889bb94` | With the fix |
|---|---|
| 0, 106, 114, 149, 159, 179 | 0, 0, 24, 26, 36, 36 |

The test is `an_idle_node_that_falls_silent_is_soon_granted_no_more_until_it_reports`.

**50 ms was tried first.** It left piles of 18 to 28, but healthy nodes under load missed it. `lasting_spillback_goes_to_a_few_spill_targets_and_seldom_through_a_global_scheduler` then failed, with 49 peers where it allows 48.
Over twelve seeds that figure averaged 37.5 without the rule, 39.7 with 50 ms and 36.8 with 150 (*simulated*). Another of those seeds is over the limit both without the rule and with 150 ms.
Neither bounds a burst that comes within that time: even with 50 ms, one of 720 tasks sent 108 to 234.

**Weighed, and not built.** To stop granting without asking would hide an idle node for up to a second whenever its credit went unused. A limit on tasks for each report would slow a flood of short ones.

**Wrong guesses.** That rescued tasks had moved too often to move again: a rescue resets that count. That the weights were slow to come: a node's other rollouts would have waited too.

## A node that cannot save looks idle

With that fix, a run on 250 machines still had a stall of 65 s. The largest pile from a frozen node was 287 tasks. But a node that was cut off at 48 s turned out to hold 1,292 work items, and 14 of the 15 whose owners were logged came from other nodes.
Its shard had not saved from 12 to 17.7 s, since one of its backups had frozen.

**Cause.** A task that waits for a save gives its core back. So the node reports a free core, promptly, and is granted again and again.
That may explain the eight simulators above just as well. 153 shards paused so, for 4.4 s at the median, and a pile on a node that lived left no trace in the logs.

**Fix.** A node whose save has taken 400 ms reports no cores until that ends. Nor is a free core granted while 32 such tasks for each core are queued beside it.
In `tests/bugs/storage/node_that_cannot_save_looks_idle.py` such a node kept 203 tasks of 300, and now keeps ten at most (*measured* once). The cost: where every save is that slow, work spreads later. The main job has not been run again at that size.

## Steps waited for images

Before any fault, some simulators stopped inside an episode, for up to 69 s. [The engine's own reads of `/proc`](../climbing-to-full-size.md) had made 167 steps wait for an image, and the slowest of those took 67 s.
That cause is gone. But a whole image of 19 MB took 16 s at the median on those machines, and up to 173 s, so work that really needs one would still wait as long.

## A sick machine

On 250 machines, one section's constructor had not ended after 100 s. At first it seemed to have made 960 simulators at once, and then stood still. But its IDs show a savepoint at about the 520th, and none is due before ten seconds.
Its machine's nodes had started about 45 s late. While 160 simulators started beside the constructor, half of its time went to the kernel, and its free memory fell at a steady 60 MB/s, where another's fell at 200.
That suggests slow page faults in the hypervisor. We found no wait of the engine's there, but have no stack to rule one out.

A node that is marked as ten times slower is now granted only work that has waited 100 ms and found no other room (`a_very_slow_machine_gets_no_new_actor_while_others_have_room`).

After 30 s of that, or of waking late, its plain actors [move away](../spreading-again.md). And a crowded node's tasks [no longer queue for one slot](../crowded-nodes.md).

One whose hypervisor takes a quarter of its time [gives up that share](../spreading-again.md#a-machine-whose-hypervisor-takes-its-time), and a worker that straggles on a crowded node [goes first](../favourites.md).

**Still open.** It keeps its running tasks and its other actors, and may be given bundles. None of this has been run on hundreds of machines. [On sixteen](../full-size-runs.md#the-answers), restores still stalled simulators for up to 53 s.

## The end of the run is not this bug

It took 76 and 88 s, of the 120 that the driver allows, and we had blamed stragglers. But each chain of rollouts plays about two more episodes before it has heard that it should stop.
On 64 machines those were 22,400 episodes, at about 430 a second, with a smooth tail.

## A quarter of the simulators had no image

On real crowded machines the windows of flow control collapsed, and siblings gave up waiting for their reference. [Both are mended](../full-size-runs.md#where-a-restores-time-goes). A restore still waits for a core for most of its time.

[The last runs](../full-size-runs.md#the-last-runs) still stalled simulators for up to 36 s on 128 nodes, and 61 s on 2,000.
