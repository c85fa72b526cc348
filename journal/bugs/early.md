# The early bugs, which have no ID

Each gave a wrong answer or a hang, and stands with what found it, and the test that now guards against it.

## A task waited for ever beside idle cores

A job that had moved twice stayed where it was, so that stale load reports could not start a storm. If it ended up
behind tasks that were waiting for it, it never ran, although another node was idle. Such a job now moves again once it
has waited 200 ms. Found by `test_work_overflows_to_every_core` on its first run against a real cluster, where it comes
just after a burst of short tasks: it hung in 4 runs of 4.

## Reading an ID from another cluster never returned

Only an ID's owner can say that it has expired, and the letter that asks waits for the owner's shard to have a primary.
`ObjectRef.from_hex` now refuses an ID whose node the cluster has never had. Found by reading the code. Guarded by
`test_an_id_of_a_node_that_never_existed_is_refused`.

## A replay forked at an argument whose class was defined in the task

cloudpickle gives such a class a random ID, so the replay's submission looked new: an actor's call was applied twice, or
declared code was wrongly called nondeterministic. See [code-fingerprints](../code-fingerprints.md). Found by reading the
code. Guarded by `test_a_rerun_task_knows_the_classes_that_it_defined_before`. For the same reason a lost result of such a
class could not be recomputed: `test_a_lost_result_is_recomputed_even_if_its_class_was_defined_in_the_task`.

## A task's subprocess could not write to its standard output

The script read an embedded node's address from a pipe and then closed it, and workers had inherited that pipe as their
standard output. The script now relays it. Found by reading the code. Guarded by
`test_what_c_code_and_subprocesses_write_reaches_the_script`.

## One flipped bit used up a task's retry

A reply named a blob whose file then failed its checksum. The runtime killed the worker and reported that as a crash, so
a task with `max_retries=0` failed for good. See [damaged-blobs](../damaged-blobs.md). Found by `make chaos`; the simulator
could not see it, since the fault was the runtime's. Guarded by `test_a_damaged_value_costs_no_worker_and_no_retry`.

## Bits that flipped on each copy in turn lost a blob, and its readers hung

A file was checked only when it was read, and nothing ever concluded that no copy had it. Found by the simulator, in 3
seeds of 20,000. Guarded by the other two tests in `tests/test_damage.py`.

## Found on writing the tests for security and for the hard cases

| What went wrong | Why | What found it |
|---|---|---|
| A peer of another version saw only "unexpected end of file" | rustls refuses even an empty write after an error, and that came before its alert was sent. The unit test used a blocking server | `tests/test_security.py` |
| A node with the wrong key, and an address without a fingerprint, tried to join for ever | A refusal was only logged. `upwell node` now exits if every contact refuses it | The same |
| Another user could read a local cluster's logs and settings | A folder was made private only if `up` had created it | The same |
| `except MemoryError` missed a task's `MemoryError` | The blended class was allocated by a base that did not give it its layout | `tests/test_hard_cases.py` |
| Node after node panicked on a submission whose ID had been read as expired while it was on its way | The ID was taken, and the driver sent it again to each new primary. The late driver's session now ends instead | Reading the code, then `test_a_submission_that_arrives_after_its_id_was_read_as_expired_never_runs` |
| The kernel could kill a node for its worker's greed, which uses up no retry and so could go from node to node | Workers had the node's `oom_score_adj` | Reading the code; never seen |

## Found by the simulator's seeds

`cargo test -p upwell-sim` guards all of these, though the rarest need more seeds than it runs. Rates are from the sweep
in which each showed.

| What went wrong | Why | What showed it |
|---|---|---|
| A rollout that was moved twice hung for ever | Its call waited on a barrier that only the job held, and the job had left | P1, 7 seeds of 2,000 |
| A call overtook a saved call of the same task's earlier attempt | Passing again through a shard with its older calls replaced the job's newest barrier | P3, 2 of 4,000 |
| A returning driver was told that its saved requests were gone | A fenced primary that did not know it yet gave the welcome. A welcome now waits for a fresh save | P4, 1 of 4,000 |
| A result that had been read became `Unschedulable` | Its lineage was a task pinned to the node that had died. Such results are now copied | P2, 4 of 4,000 |
| With `memory` durability, a partition or a freeze left a shard waiting for an operator | Fenced nodes restarted, and then looked as if they had lost power. They now write down their memory first, and say so | Recovery, 25 of 20,000 |
| A shard never saved again after a restart with a damaged blob | Its primary asked only backups for the bytes, and had only learners | Recovery, 1 of 4,000 |
| The same, when no other node had ever had that blob | Nobody told the copies of the damage, so learners waited for it | Recovery, 3 of 20,000 |
| A node spun a core until it had joined | A damaged blob set a deadline that only a member acts on | A deadline that stays in the past, 35 of 2,000 |
| A freed large value stayed in memory and on disk for as long as its writer lived | It was taken for one that its writer was yet to name | Collection, half of all seeds, once the simulator stopped ending idle workers before it looked |
| A quiet shard kept its largest snapshot for ever | Only the log's growth called for a new one | Collection, about 1 in 8 with small segments |
| An idle node kept old segments | The rewrite that frees them was left for a next poll that never came | Collection, 1 of 20,000 |
| A dropped copy stayed for ever once a cluster had fewer machines than copies | It was kept until the shard was at full strength | Collection, 30 of 20,000 |

Two more each showed once in 94,000 seeds. Their causes were read from the traces, but the engine had changed by the time
of the fixes, and the seeds no longer reached them. Each is now staged, by `a_lender_keeps_its_hold…` in the store and
`a_primary_that_may_have_been_replaced…` in the node.

- **A detached actor ended while it was held.** A shard gave a lender's hold back on the strength of its own borrow, which
  had not reached the owner yet. It now waits for the owner's answer.
- **A replaced primary panicked** on the results of a task that only its successor had submitted. Mail now carries its
  sender's view, and is dropped by a node whose view is older.

One that it found is still open, and is stated in the guarantees:

- **An actor that cannot be pickled can keep itself alive.** It keeps its whole log, so an argument that leads back to its
  own handle is a cycle of holds (about 90 seeds of 4,000). The simulator kills such actors before it checks collection.

## A booking blocked a healthy actor for ever

After a crash an actor waits for the re-run of the rollout that was stepping it. If actors held every surviving core,
that re-run never started, and the driver that would have freed a core was waiting for the same actor. A task with a
booking now runs without waiting for a core. Found by the audit, by reading the code and then on a real cluster. Guarded
by `test_a_booked_actor_is_freed_although_actors_hold_every_surviving_core`.

## A slow restore let another caller in, and a replayed call got a second reply

A booking lapses when its task has been silent for ten seconds. Time that the task spent waiting for the actor itself was
counted as silence, so an actor that took 25 s to restore served someone else first. Only the dead attempt had seen the
first reply. Found by the audit in the same way. Guarded by `a_booking_outlasts_an_actor_that_is_slow_to_come_back`.

## Removed log segments came back after a power cut

Removals were made to last by the next sync, and an idle log has none. Nothing was lost but space. Found by the
simulator's check of collection.

## Backpressure ended a booking early

A client asks for room after every 4 MiB that its process submits, and that was taken as a sign that a re-run had caught
up. But the re-run is in another process, and asks at another step. Asking for room no longer ends anything. Found by the
audit, with kills aimed at that step. Guarded by
`a_rerun_that_asks_for_room_where_the_first_run_did_not_keeps_its_booking`, which fails if the bug is put back.

## A submission could still run after its ID had been read as expired

The answer was forgotten once its reader dropped the ref, so a submission that arrived later still ran. The answer is now
kept for the retention period. Found by reading the code. Guarded by
`test_a_submission_that_arrives_after_its_id_was_read_as_expired_never_runs`.

## A gone driver's actor was ended while a call to it was in the post

A shard looks through its unacknowledged letters for work of the program. It took a letter that it could not decode for
one with no work in it, and once letters went in parts it could decode none. It now joins the parts, and a failure to decode
is a panic. Found by the simulator's `orphan` scene, in 2 of 5,000 seeds.

## `super()` failed in the methods of an imported actor class

The class was pickled by value, but its methods could be found by name through the actor class, so they were pickled as
names. In the worker they then belonged to the module's own copy of the class. An actor class no longer gives out the
functions themselves. Found when the audit gained an actor with a base class. Guarded by
`test_a_method_of_an_imported_class_can_call_its_base_s`.

## A lost shard kept a placement group's bundles for ever

What is held for a lost shard stays held, and a group that a task had made ended only when nothing held it. Other groups then
waited for its room. It now ends with its driver's estate, or at once if the driver's shard is the one lost. Found by seeds 124
and 225 of the simulator's catastrophes.

## A million queued tasks took their shard down for good

Each copy that took the shard over was silent for so long that it was taken for dead. Found by the first measurement of
a long queue; see [large-tables](../large-tables.md). `test_a_queue_too_long_to_replay_on_the_loop_outlives_its_node` and
most of the simulator's seeds take the new path, but only `python -m benchmarks.endurance queue --kill` has the full size.

## An actor with a very long log never came back

Its letter was larger than a connection will queue, so it was dropped on every try. Found by reading the code, and then
seen on a real cluster with 300 MB of calls. Long letters now go in parts, which in most seeds are of 256 or 1,024 bytes.

## A half-restored copy was taken for the furthest, and a large value was lost

Both copies of a shard died, and one came back empty. The other led, and had sent the empty one its log but not yet its
blobs when it died again. The two logs were then equal, the tie went to the home node, and the only disk with the blobs was
dropped from the shard. Found by the simulator, in one of 4,000 seeds.

The first fix (`a766417`) had the coordinator choose the same copy again. The replication model, once it had a blob, showed that
this was too narrow: the lone primary may also be a backup that was promoted, which no offer chose. Now a copy that may have to
make an offer is sent its blobs before its log, so no offer can overstate, and the first fix is gone. Guarded by
`a_copy_that_is_half_restored_when_power_is_lost_is_never_taken_for_the_furthest`.

With [the old `memory` durability](../two-marks.md) a killed node's log can also be ahead of its blobs, since both are written in the background. So there an
intact copy now leads, however long the others' logs are. That was found by reading, and seen only in the model.

## An actor that lost its last handle in mid-replay went on without its history

An actor with a shutdown hook is told to clean up rather than killed. If it was still replaying, it found its values
expired, and could have made its calls again. Such a worker is now just ended. Found by the simulator.

## A paced generator's receipt was never collected

The job held it, and could bring it to the stream's owner ahead of the letter that creates it. The owner then borrowed
its own object, in a ring. The worker's lease now holds it. Found by the simulator's check of collection.

## Placement groups that had each lost a bundle waited for each other for ever

See [placement groups](../placement-groups.md). Found by the simulator. Guarded by
`two_groups_that_have_each_lost_a_bundle_do_not_wait_for_each_other`, which hangs without the fix.

## Two cancellations were dropped

A recursive one missed the declared children of a declared task, which are recorded apart from its history. And a call that
was waiting behind a hotline or a booking was not found, so it took effect. Both were found by the audit.

## A generator that diverged lost a saved item, and seemed to have been cancelled

Its job had moved, and its failure overtook an item from the dead node's shard. The owner ended the stream on the spot. It
now waits for the items that the stream's own end has counted. Found by the simulator.

## A detached actor ended because it had been looked up

A shard that learns an ID from outside, or by a name, borrows it from its owner. While the owner was down, such a shard lent
the handle on. The actor then moved to that second shard, which gave back the actor's own hold, since it had one already.
That release reached the owner before the borrow did. A letter now says which of its holds are not sure yet, and the
receiver borrows those for itself. Found by the audit's record of a chaos run.

## A kill after a crash failed a call whose reply had been acted on

A rollout on a hotline had passed a reply on to a child, and that submission was saved, but the reply was not. After the
crash a kill reached the actor before the call had run again. The audit saw that a kill did not wait for a booking, and
that was first judged harmless and documented. Then the simulator showed the saved child. A kill now waits.

## A child that ran unasked deadlocked its parent

A task that waited for a step used the time to run its kept children, on its own thread. A child that waited for something
that the parent would do after the step then waited for ever. No estimate of run times can rule that out, so the idea
(`7e8bb77`) was taken out again: a kept child runs only for a thread that asks for its value. Found by the audit.

## A driver that left a frozen node was taken for dead

It closed its Unix socket to look for its shard's new primary, and the old one, on waking, logged that hang-up as the
driver's death. If the record reached the heir in time, the driver's refs and actors were gone. The driver now keeps the old
socket open until it has been welcomed elsewhere. Found by a chaos run.

## After a failed call, a reused `joblib.Parallel` gave that call's results to the next

joblib 1.6 keeps the batches that it has sliced off but not sent, and its own threading backend shows the same. Our backend
now drops them as each call starts. Found by running the tests on Python 3.13 under load.

## A cancelled task broke its worker for other tasks

Its `KeyboardInterrupt` came in the middle of an import, and left half of a package behind. On Python 3.13 that was
`pathlib`, and later tasks failed with a `NameError`. A worker's main thread is now interrupted only once its import has
ended. A task on another thread, in a worker shared by blocked tasks, can still be cut short in one. Found by running the
tests on Python 3.13 under load.

## A cancelled task slept on

A signal that comes after Python has given up its lock, but before the sleep begins, is not handled until the sleep ends.
The worker now sends an empty signal after it, until the handler has run. A loop that cancels sleeping tasks lost 18 of 85,000
cancellations before, and 2 of 120,000 after. Those that remained had another cause: the node signals a worker to make it read its socket, and a new
worker listened for that signal only after it had connected. With workers starting all the time, none of 191,000 is lost now.

## The same two holes, by other doors

The repeated audit found three more. The end of a gone driver's actors did not wait for a booking, as a kill now did. A kill
that only restarts, once it had waited its 30 s, ended the booking and let other callers in. And a returning driver that
tired of waiting for its welcome, because the shard could not save, was taken for dead when it hung up; a driver that
has come back now counts as dead only after it has asked something.

## A checkpoint changed its actor

A `__getstate__` that deletes from `self.__dict__`, not from a copy, is harmless on Ray, which never pickles an actor. Here it
changed the live one, with no fault at all. That edit is now undone. Found by comparing small programs with Ray.

## One rotten copy and a drain lost a blob

A new primary found its own copy damaged while it was filling learners. They were excused from that blob and proven at once,
and the draining backups then deleted the only good copies. Found by the simulator, in one seed of over 100,000 (146261).

The first fix held learners back for eight searches, about 16 s, so a slower fetch still lost the blob. Now they wait until
each backup has sent it, has said that it lacks it, or is a backup no more. See [damaged blobs](../damaged-blobs.md).

## A restored actor's views no longer looked into their array

NumPy pickles a view as a copy. A policy whose layers were views of one vector of parameters came back with the right numbers, but
its layers no longer followed them, and nothing said so. A checkpoint now keeps what its arrays share: see [actor-checkpoints](../actor-checkpoints.md).
Found by reading the code. Guarded by `test_arrays_that_shared_memory_still_do_after_each_recovery`. Trying other kinds of
sharing then showed the same of a dict's `keys()`, and of a variable that two closures share. Both are mended, and the next test guards them.

## An actor that held a wrapper or an exception died at its first recovery

Some objects pickle and then do not load, and by then the log has been cut. One whose `__getattr__` passes names on to an
attribute recurs without end, and an exception's constructor is called with the wrong arguments. Checkpoints now rebuild both
themselves. Loading each checkpoint as a test would catch every such case, but would run `__setstate__` and `__del__` on a twin
of the living actor. A reference to a global generator, such as `self.draw = random.random`, came back as one to a copy, and is
now kept by name. Found by reading the code. Guarded by `test_an_actor_comes_back_with_what_pickle_could_save_but_not_load` and the
test after it.

## The future of a failed task gave `None`

`concurrent.futures` asks whether an exception is true, and one whose class has a `__len__` may not be. A task's error now always
is. Found by reading the code. Guarded by `test_a_future_raises_an_error_that_is_falsy`.

## One rotten copy and a partition lost a blob

The copy that was promoted found its file damaged, and the good ones were on nodes that had just been cut off. It proved two learners
without the blob and told readers that it was lost. A lone primary now waits for its last backups: see
[damaged-blobs.md](../damaged-blobs.md). Found by the simulator.

## One machine had a majority, and took its decisions with it

Three machines, one of them with two nodes. While another was down, all three living nodes were seated, so the two that shared a
machine could decide alone. Their disks were then wiped in a power cut. A voter that had missed those decisions recovered the council
with them, and a shard went on from an old copy, without saved submissions. A machine now gets no second seat because others are
down. Found by the simulator, in one of 40,000 seeds whose faults had been changed by hand to be denser and to damage more disks.

## A checkpoint in the middle of a replay forgot the order of the calls after it

A concurrent actor's replay waited seconds for one call's argument. Nothing was running, so it took a checkpoint, and that cut the whole
record of its turns, including those of calls still to be replayed. After a second crash these ran in another order than the one
that callers had seen. No such actor is now checkpointed until it has been sent all the calls that it started with. Found by the
simulator, with the same denser faults. Guarded by `a_replay_of_overlapping_calls_that_stalls_half_way_keeps_the_order_of_the_rest`.

## A stream that had diverged seemed only to have been cancelled

The engine ends such a stream with an error, and cancels its generator. If the job moved just then, its failure could overtake that
end, and the reader was not told that the re-run had differed. No wrong item was shown. Whoever ends the job now sends the stream's
end again. Found by the simulator (seed 736573, on `2c313de`). Guarded by `a_stream_that_has_diverged_says_so…` in the store.

## A chain that was pinned to a dead node failed one link every ten seconds

Each task waited for the node in its turn. They now share one wait. Found by the simulator's check of collection (seed 220130).

## A copy that was never told that it was proven

With [the old `memory` durability](../two-marks.md), partitions alone left a shard waiting to be declared lost (simulator seed 183743, on `1437ec9`). Two
learners were proven just as they were cut off with their primary, and replaced all its other copies. They wrote everything down,
restarted and offered their logs, but not as intact: a copy claimed that only if it had *seen* a view that listed it as proven.

Counting learners too would be wrong: a backup that is killed may return as a learner, and end in good order before it has caught
up. So `last_proven` now names the life that was proven, and a node hands down the lives that it has ended in good order. An offer
is intact if the one is among the others, whatever views arrived.

## A kill that tired of waiting for a booking failed a call whose reply had been seen

Its 30 s included the actor's replay, and any wait for a worker or a shard. So one result was read as a value, and then as
`ActorDiedError`. See [bookings](../bookings.md). Guarded by `a_kill_waits_for_a_booking_however_slow_the_actor_is_to_come_back`.

Reading that code showed a second fault. A declared call's reply rested only on its place in the order, although it also depends on
whether a cancelled call before it had run. It now waits for that call's end to be saved.

## The cancellation of a call on a hotline, or of a booked actor's, was dropped

A method that ran until `is_canceled()` then never ended. Such a cancellation is now held, like a kill. An actor on a hotline hangs
up in the middle of the call, whose results then go to the node alone.

## An async actor began calls out of order just after a replay

Calls that came during the replay waited for its end, and took two rounds of the event loop to wake. A call that came in those
rounds went first. Whatever has been held back now keeps its place. Found when
`test_an_async_actor_comes_back_on_another_machine_with_its_calls_still_waiting` failed once. Guarded by
`test_calls_that_come_during_a_replay_and_after_it_begin_in_order`.

## A task with three million calls got one node after another declared dead

Moving it was one record, which silenced the sender for 1.8 s and the receiver for up to 3.1 s. On two cores its shard was not back
after four minutes. See [long histories](../long-histories.md). Guarded by `crates/store/tests/long_history.rs`.

## A test and a measurement of checkpoints saw none, and passed

Both counted them in `__getstate__`, whose edits to the instance had come to be undone. Found because the test took 20 s instead
of 3. They now count elsewhere, and fail if they see none.

## Malformed bytes aborted a node, or kept it from starting

Five such inputs, none of which a stranger could send. Found by [fuzzing](../fuzzing.md). Guarded by
`inputs_that_once_did_harm_do_none`.

## A broken link between two living nodes stalled work for as long as it lasted

Found on 260 real machines. Letters and blobs were only ever tried on the direct link. Leaving links broken in the simulator then
found two hangs in the coordinator. See [broken links](../broken-links.md). Guarded by `crates/sim/tests/hard_cases/links.rs` and `seeds.rs`.

## On a full network, deaths spread round the ring

Found with 39,360 simulators on 246 machines. See [congestion](../congestion.md). Guarded by
`deaths_on_a_slow_network_do_not_spread_round_the_ring`. The job's own collapse is guarded by `tests/deployment/test_full_network.py`.

## A reply could lend a blob that was found damaged in the same turn

No value was wrong, and the real runtime would have waited for the repair. The reply is now taken back and its session ended, at no
cost in retries. Found by `upwell-sim --dense --seeds 3164359`. Guarded by `no_reply_lends_a_blob…` in the node.

## A starting node could keep the damaged one of two files of a blob

It kept whichever it listed last, and so lost its copy. Found by reading, in the audit. Guarded by
`of_several_files_of_a_blob_the_sound_one_is_kept`. The first fix gave up on an error in reading a duplicate, which discarded
the files that it had yet to look at. The repeat of the audit found that.

## A node that reached neither of its global schedulers was given no work

A report of load is not answered, so the node never doubted those links, and the schedulers forgot it. The jobs of its bundles then
waited for as long as the links stayed broken. Found by `upwell-sim --broken-links --seeds 3501538`. An answer to each report would have
cost every node two more messages a second. Instead a scheduler probes a node that should report to it and does not, which costs
nothing while all is well. Guarded by `a_node_that_reaches_neither_of_its_global_schedulers_is_still_given_the_work_that_only_it_can_do`.

## After an upgrade, a new program's tasks ran the old library

Workers outlive programs, and only a program's own pure-Python modules were swapped between two. A local package with an extension,
and a local module with the name of an installed one, were stale in the same way. Found by changing a module under a live cluster.
Giving each program workers of its own would have been simpler, but every short script would then import PyTorch anew on every core.
So a worker checks its loaded files whenever it turns to another program, and gives way to a new process if any has changed or is
shadowed. The template checks its own before it forks, and starts again in place. Guarded by `tests/test_upgrades.py`.

## One made-up ID stopped a node

`ObjectRef.from_hex(ref.hex()[:-8] + "ffffffff")` named a pending task as if it were an actor. Dropping it sent that "actor" the news
that its last handle had gone, and the node stopped at an assertion. Found by reading. Guarded by
`test_a_handle_forged_from_a_pending_tasks_id_names_no_actor_and_harms_nothing`, and as a class by [three defences](../panics.md).

## A replay that left out its calls counted as faithful

An actor that flushed a buffer by the clock delivered items twice after a kill, with no warning. A finished call's replay was checked for
new calls and for its reply, but not for having got through its history. In the same way a task forked in silence, and could hang behind
the actors of its first run, and the one warning was lost with the driver's node. Found by killing a node under ordinary programs.
Guarded by `tests/recovery/test_divergence.py` and `test_warnings.py`: see [replays that differ](../divergence.md).

## A task that ran again sent its tensors again

A tensor's pickle holds its address, so no re-run matched its history, and 50 constant tensors arrived as 80. Found by killing a node under an
ordinary program. Guarded by `tests/recovery/test_equal_values.py`: see [comparing values](../pickle-digests.md).

## A restored actor had lost part of its state, in silence

The order of its sets, its class attributes and globals, its sentinels, its memory maps, and whatever a `__getstate__` dropped or C kept.
One whose module printed as it was imported died in the restore, since its worker did not yet know whose output that was. Found in the same
way. Guarded by `tests/recovery/test_state.py` and `test_trust.py`: see [state outside the instance](../state-outside-the-instance.md) and
[which pickles to trust](../trusting-pickles.md).

## A checkpoint lost an actor's thread

A prefetch thread that was not kept on `self` did not stop its actor from being pickled, and nothing started it again. The next call hung, with no
warning. Found by killing a node under ordinary programs. Guarded by `test_a_prefetch_thread_goes_on_where_it_was`: see
[overlapping calls](../overlapping-calls.md).

## Calls began after `exit_actor()`

An async actor handed every call to its loop as it came, and only later ones were refused. A backlog held up its timers for the same reason. Guarded by
`test_no_call_begins_after_an_async_actor_has_ended_itself` and `test_a_timer_that_is_due_goes_ahead_of_a_backlog_of_calls`.

## A repair that never ended, on a path with jitter

Flow control took round trips that varied from 8 to 24 ms for a queue, and kept its window at the least. Found by the fault simulator, as
a learner that had not caught up after a minute. Guarded by `jitter_is_not_taken_for_a_queue`. [More](../flow-control.md).

## A promoted backup repaired at the priority of awaited values

It remembered why each blob had first been copied, and offered it as that. Found by timing puts during a repair in the scale simulator.
Guarded by `a_promoted_backup_restores_replicas_in_the_background`.

## Overflow that fed itself

On a full machine nearly every run of a brief task was held up, so it no longer counted as brief, and tasks left one by one for eighty
nodes, whose packets kept the machine full. Found on 100 real nodes, after the simulator and ten real ones had shown nothing. Guarded by
`a_task_is_known_to_be_quick_although_nearly_all_its_runs_are_held_up`: see [overflow that lasts](../standing-credit.md).

## A node tried to write a blob that it had removed

A repaired blob that was ordered a second time while it was being written went into the disk's queue twice, and dropping it took it out
only once. Found by the simulator's check of a node's contracts, at one seed of 1,500, when pushes had changed its timings.

## Nice workers that gave way to nobody

An embedded node had a session, and so a scheduling group, of its own, outside which its workers' niceness meant nothing. Busy workers
slowed a PyTorch driver over a hundredfold. Guarded by `test_workers_are_nicer_than_their_driver_and_in_its_session_where_that_counts`:
see [thread priorities](../thread-priorities.md).

## The simulator's audit jumped the clocks before its hold was saved

Seed 792 of `--dense` reported a value that expired while it was held. The hold was still in a congested link's queue when the audit
skipped the retention period. Our first answer, `b1b877e`, was wrong: it ended the queues with the congestion, and so made the fault
milder. Since `e90adf2` the queues stay, and the audit waits for them and for its holds. The seed had drifted by then, and the old audit
passed 8,000 dense seeds. So `queues_that_outlast_their_congestion_lose_nothing_that_is_held` stages the case, and fails with the old audit.

## Found by the audits of ordinary programs, and by `make chaos` beside them

| What went wrong | Cause | Cure |
|---|---|---|
| A restored actor wrote to a descriptor that meant nothing | A `functools.cache` held an object with a bare descriptor. A task had filled it, in the worker that then became the actor | Whoever opens a descriptor is noted, and such a cache is filled again |
| A checkpoint never ended | A Cython array is its own `base` | The search for an owner stops there |
| A worker could not pickle `datetime.now` | Its stand-in was a Python method, and travelled by value | It is pickled by its class and its name |
| A re-run raised `FileNotFoundError` | Its lost run had moved the file after its last call | The intent is saved before the move |
| A count in a memory map was one too high | The call in flight added to it twice | Not cured. The map is compared with the last reply's, and the actor's driver is warned |

## A re-run was told that it had moved a file that never existed, and stopped its nodes

`make chaos` with seed 1 failed in two of three runs, and each time the cluster never became whole. In the first, two of four voters had
restarted during a one-way partition, three nodes were down, and one of those never logged its own death. In the second, one node that no
fault had touched stayed down. No node logged a panic.

**Our guess was wrong.** Raft's state is not kept on disk, so we suspected the voters' recovery round. But the first run's last status showed
that both restarted voters had joined, had been proven as copies and had got their shards back. Only then did they fall silent, one after
the other, as three others had. That is not a protocol that waits. It is something that moves from node to node.

**How it was found.** A stuck run now says, for each node that does not answer, whether its process lives and what its threads are doing.
`python -m chaos run --seconds 3` repeats the first storm alone, and failed in 3 of 18 runs, four at a time on a busy machine. In all three,
every silent node had been stopped by a signal.

**The cause** was `844c153`, which let the first change to a folder beyond a re-run's record swallow `FileNotFoundError`, since the lost run
might have made that change. The audit's tasks poll for a *cue* by renaming a file, and the one that succeeds freezes its own node, for the
fault that left the file to kill. A re-run of an undeclared rollout was told that its rename had succeeded, though there was no file and no
such fault. It froze its node, was taken for lost, ran again on another node, and froze that one too. So this was a silently wrong answer to an
ordinary program, and the coordinator was right to wait for a majority that was not running. The second failure fits the same cause: one
re-run, and one node. Its records were not kept, so that is an inference.

**The cure** is `633b4bb`: the intent is saved before such a change, with what was there, and no error is guessed away.
`test_a_rerun_tells_a_move_that_it_had_made_from_one_that_fails` fails without it.

**Why the simulator missed it.** It could not have found it: it runs no Python, and its tasks have no files. The commit was an hour old, and
its own test tried only the case that it cured. The wrong guess was followed up all the same, with storms aimed at the voters and a model of their
recovery. Those found [a slow election](../failure-detection.md#a-leader-that-starts-again-at-once) and
[a way to decide twice](../model-checking.md#what-it-taught), but no way to stay stuck.

**The audit changed too.** It now takes its cue unrecorded, since even a right replay may be told that its rename succeeded. The same rollout tries
a file that never exists instead. With the bug put back, that failed 2 of 20 runs of the first storm, and named the cause.

## A helper's window went below zero, and its shard panicked

Two of the first fourteen `make chaos` runs on real four-core machines failed with `attempt to multiply with overflow` in the local scheduler.
A task that is answered late, or passed on, narrows its helper's window, and more can be away than the window holds. The helper is forgotten in
the next turn, but credit that came in the same turn met the negative sum, cast to four billion. The shard started again and no answer was wrong.
A window now stops at zero. `a_helper_that_passes_on_more_than_its_window_in_one_turn_is_left_with_none` gives the same panic without that.

## An argument that equalled a PID made a re-run fork

Three `make chaos` runs on real machines said that a task which submits `crumb(0)` to `crumb(6999)` had made a different call the second time, once
at number 1,571 and once at 6,442. We first suspected the client, which had just been rewritten. But the numbers grew with the age of the run, as PIDs
do in its namespace. A cold worker had asked for its PID while it imported a library that lay outside `site-packages`, and so counted as the user's
code. The argument that equalled that PID was left out of the comparison. The re-run, on a warm worker, never asked, and so left nothing out.
A re-run now looks each value up by its content, whether or not it has asked.
`test_a_number_that_equals_a_pid_by_chance_is_no_divergence_though_only_a_cold_worker_asked` gives the same warning without that.

The first cure covered only tasks. In a later run an async actor died because a replayed reply differed, just after it had drawn 1140, which could have
been its PID. A staged test gave the same death, so calls are covered too. That the run met this very case is an inference.

## Cached code outlived the modules that it was loaded with

One `make chaos` run had a task fail with `cannot pickle 'generator' object`, for a function that it had submitted many times. A worker sets the user's
modules aside when it changes to another program or `runtime_env`, and keeps eight such sets. Its cache of loaded functions is far larger. So a cached
function could use a copy of a module that imports no longer gave. Its classes then failed `isinstance`, and its helpers were pickled by value. The
cache now forgets a function with its modules. The generator was a second bug: `upwell.unrecorded()` kept one in each function that it decorated, so
such a function could never be sent from a script. Each has a test, in `test_environments.py` and `test_inputs.py`.

A run that probably had this cure failed once more with a `TypeError` from a submission, whose message was not kept. Reading found a second way to the
same state: a cancellation could strike while the modules were being exchanged. It now waits, as it does for an import. That too has a test.

## A put waited for ever after its only file was damaged

A driver sent a `put` again after its node had lost power. The node still had a file under that ID, and so kept those bytes, and then found them
damaged. No copy had the blob, and nothing woke the session that was waiting for them to. It is now woken and closed, so that the driver writes the blob
again. A dense seed found it, and `a_put_whose_only_file_rots_before_it_is_copied_is_written_again` stages it.

## Found on sixty machines

| What went wrong | Cause | Cure |
|---|---|---|
| One rollout of 74,000 raised `RuntimeError: dictionary changed size during iteration` | Most likely the table of the places that a worker has been told of, which one thread read while another added to it. The run kept no traceback. With threads switched each microsecond that table raised the same in 18 of 180 threads | It is copied first, and so are four other shared tables |
| Living nodes were declared dead beside real deaths | [They had 600 ms to answer over a new connection](../failure-detection.md#a-neighbour-is-not-a-suspect) | A neighbour must report them too |
| The driver printed a thousand warnings | Each node said the same of itself | Those that differ only in their nodes are counted |

## The engine's own reading was laid at an actor's door

Eight of 21 chaos runs on `1e723d3` warned that an actor which cannot be pickled had read a file by way of C. It had not. We learn of such reads from
the kernel's count for the thread, less what the engine owns up to. The first time that a worker's waits were short enough to spin in, it counted its cores, and
Rust's library read three files of the control group for that, on the actor's thread. `strace` showed them. An actor that pickles only took a needless
checkpoint, so nothing had shown this before. The cores are now counted as the session opens. `a_thread_that_begins_to_spin_owns_up_to_every_byte_that_it_reads` tests it.

## Two kills were taken for a fatal input

In one chaos run of 21 a long task sent an item twice, with a warning. It had killed itself in a pause, come back from a savepoint, and been killed by the
fault `kill_workers` in the same pause. After two deaths at one point the engine blamed the step's inputs and drew them afresh, which gives up the exact replay.
We read that off the times. Killing random workers under the same program gave the same warning once in 140 runs of it, and in none of 431 with the cure below.

The node does not learn what ended a worker, so it cannot tell a kill from a crash. It now waits for a third death, unless only one retry is left. With the
default of three retries a step that does die of its inputs still gets others, for its last attempt. `test_a_task_keeps_its_inputs_if_it_is_killed_twice_at_one_point`
tests the case. Three kills between the same two calls still fork a step, and its driver is told.

## An actor died for good when all of its node's workers were killed at once

It was given to one idle worker after another that had been killed too, and each counted as a crash of its own. After two crashes in a
row it now waits for a worker that has started since any ended. A task still takes any worker, as does an actor that has limits of its own and was in
a call. Found by `make ordinary` on an overloaded machine, in 3 of 180 programs. Guarded by
`no_worker_that_was_there_when_another_went_is_a_newcomer`, which tests only the pool's part.

## A task that followed a log never saw another line after its node died

Its replay was given a copy of what the file had held when it was opened, and kept that for good. Now each read that passes
the end of that copy is recorded, as a length and a checksum. The replay reads as much from the real file, and goes on with
that file once it has caught up. Recording the bytes themselves would survive a rotated log too, but would copy every followed log
into the cluster's. Found by `python -m chaos.ordinary tailed_telemetry`. Guarded by
`test_a_task_that_follows_a_log_reads_it_as_before_and_then_goes_on`.

## An actor died after recovery if its own thread had sent its PID or its node ID

Such values were left out of the comparison only within a step, and an actor's thread belongs to none. Its own tape now says, for
each value that it sends, which parts were left out. A coroutine that outlives its call is still compared in full, and the actor's
death says so. Found by `python -m chaos.ordinary heartbeat_threads`. Guarded by `test_where_a_thread_runs_is_no_divergence`.

## A re-run tripped on its own lock file, and on its own link

The fourth audit found three programs that changed files and were silently wrong. They had three causes.

- `touch(exist_ok=False)` and `open(path, "x")` saved no intent, so a re-run took its own lock file for another's. They now save one, and their outcome
  too, since others race for the same file and its presence does not show who won. A death between those two saves is warned of. An action that was bound to
  fail saves nothing, so it no longer counts towards a step's 256 intents. `test_a_rerun_tells_its_own_lock_file_from_anothers` tests the claim.
- Links were not recorded. A re-run resolved `latest` to the folder that its lost run had just published, and removed that as the old one.
  `test_a_rerun_follows_a_link_to_where_it_led_before_the_call_moved_it` tests the cure.
- If only the worker dies, the inputs since the last call are [dropped on purpose](../recorded-inputs.md), intents and UUIDs among them. **That is not cured.** To keep
  them would trap code that leaves a marker and crashes. The worker now leaves a note on its machine before each change, and a re-run that finds one
  beyond the end of its record names the file in a warning. A task's plain writes leave no note, nor do calls that overlap, and a re-run on another node sees none.

## Writes to a file opened with `r+` were lost after a replay

If the file had changed since it was first opened, a replay was given a copy in memory, and kept it to the end. Now the handle goes over to the real file as soon
as a write makes the two equal. A copy that is closed before that, or is still in use well after the replay, is warned of by the file's name. That warning is needless
if somebody else has rightly changed the file since. We found this by reading the code.
