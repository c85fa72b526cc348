# What a panic costs

**The problem.** The tables assert that their records make sense, and any panic ended the node's process. A review of the code
showed that this does not stop at one node. A driver repeats its unsaved requests to each new primary, a shard repeats a letter
until it is saved, and a record that fails on replay fails on every copy. Copies of one shard hold each other's shards too, so one
bad input could take three nodes and most of the voters. It had happened once ([the early bugs](bugs/early.md)), and one line of Python still
did it to a node: `ObjectRef.from_hex(ref.hex()[:-8] + "ffffffff")`, dropped while the task was pending.

There are three defences, in order of how little they cost when they act.

## Types, and checks before the log

An actor's, a group's and a blob's ID were aliases of an object's. We could have wrapped `ObjectId` and checked its index when
decoding. Instead each new type holds only the task's ID, so there is no index to be wrong and nothing to check.

That alone does not cure the line above, since `ffffffff` makes a well-formed actor's ID. It only names no actor. Who knows that
is the ID's owner, which may be another shard, so no check at the door can catch it. The tables therefore bear with IDs that name
nothing, and `from_hex` refuses what cannot be a value's.

Everything else that a client can get wrong is checked before it is logged: without state in `protocol/src/validation.rs`, and
with it in `sessions/admission.rs`. A bad request ends its own session, with the reason. Refusing just the request was the other
choice, but later requests have been sent already and may rest on it.

Letters have no such check, beyond their framing. A letter cannot be refused: its sender has saved it, and to skip it would be a
wrong answer in silence. Whether it makes sense can be told only by applying it, and a record is applied before it is flushed.
So a letter that panics never enters the log, and is dealt with as below.

Overflow checks are now on in release builds, for our own crates. On a busy machine their cost could not be told from noise
(measured, checks of requests included). 150 seeds of `upwell-sim --threads 1` took 7.0, 5.7 and 6.0 s of CPU without, and 6.8,
5.9 and 5.3 s with. A driver that gets 250,000 empty tasks from four embedded workers did 120, 112, 130 and 139 thousand a second
without, and 121, 142, 134 and 87 thousand with.

## Starting again in place

A panic is caught at every way into a shard. The shard is dropped, with its workers and its unflushed records, which is just what
the death of its node does to it. So recovery needs nothing new, except where it happens.

- *Fail over to a backup*, and count strikes in the coordinator. A node whose own shard is taken from it restarts, so each strike
  would cost a voter its seat and every shard there a copy. And it carries the cause to another node on purpose.
- *Start again on the same node, under a new epoch.* The copies already treat a new epoch as a new primary. The node stays as it
  is, and can count the strikes by its own clock. This is what we built. It had one consequence elsewhere: a sender of letters
  must begin again when its reader's epoch changes, and not only when its node does.

If the same driver's request is being served at two panics in a row, that driver is ended and the shard goes on. Those two
strikes are then forgotten, or running the script a second time would quarantine the shard. Otherwise the third panic, with less
than ten minutes of running between any two, quarantines it. A global scheduler that panics is simply made anew. If a log fails
on replay while a snapshot is being made from it, the living tables are encoded instead, which replaces the bad log in time.

## Quarantine is not loss

A quarantined shard is not run, but its log and blobs are kept, and copied anew when nodes die. What should those who depend on it see?

- *Declare it lost, at once or after a while.* That gives exact errors with the machinery that we have. But it destroys saved
  data because of a bug of ours, and a bug that every shard meets, say after an upgrade, would destroy the cluster.
- *Warn, and wait for an operator*, as for a shard that is out of reach. That is a hang for a program that nobody is watching.
- *Fail every read that has waited for a while.* Then one shard's bug costs every program that has a long task.
- *Fail just the reads that depend on it.* This is what we built.

Every two seconds, while any shard is quarantined, a probe follows what each driver's read is waiting for: lenders, arguments,
an actor's oldest open call, a task's own reads. It is the edge chasing of deadlock detectors. It follows one path only, since a
`get` that has another stuck path gets there once the healthy ones end. If it meets the quarantined shard the read raises
`ShardQuarantinedError`. Nothing is sealed, so after `upwell retry` the same `get` gives the right answer.

The probe does not follow a wait for resources, for a placement group or for a lost blob's re-run. Such a driver is only warned.
Nor is every panic a shard's: one in replication, in the coordinator or in the runtime still ends the process.

## How it is tested

A node takes a `Hook` that sees each record before it is applied. The `upwell` command gives none, so no client can reach one.
The simulator plants panics with it, and `crates/runtime/examples/planted_node.rs` is a real node with three planted bugs, which
`tests/test_panics.py` runs four of.

`upwell-sim --panics --seeds 0..5000` mixes panics with the usual faults, and passes. Its first run failed 14 seeds of 2,000: the
warning that a shard is starting again could overtake a returning driver's welcome.
