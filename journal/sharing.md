# Jobs that share a cluster

**The problem.** A second job's actors took the two spare CPUs. The first could not evaluate, nor the second start the rest, and both stood until they were stopped.

| Who decides which job runs | Why not |
|---|---|
| Each queued script, by polling | A sweep of a thousand jobs would take a thousand processes |
| A detached Python actor | It would run its first release's code for good, and belong to the job that made it |
| A placement group for each claim | No priorities, and a job's own groups would not fit inside it |
| **A thread beside a node, which keeps no state** | Chosen. It reads what `upwell list` could, and tells each job's shard how that job stands |

Only the last was built. Every node asks itself once a second whether a job waits in its shards. The one that lists the first waiting job makes the plan, and waits [up to 15 s](bugs/O7083-broken-link-stops-the-job-queue.md) for a shard or a node that is silent. Two may both take themselves for that one, so a plan must hold for two looks. Should both still act, two jobs run that do not fit, as any two could before.

**Queueing.** The script's actor takes a *ticket* as its argument. The job's shard makes that object, and seals it when told, so the queue is as durable as any call.
The order is strict, since filling gaps needs run times that nobody knows. Short tasks are not counted against a claim: they give their cores back, and programs share them evenly.

**Parking** is the suspension that an absent driver's idle actors already had. A parked job is announced as absent, and its actors leave as at a drain, busy or not. One that is still in a call after 15 s loses its worker, and is replayed later. So parking loses what a death would, and a [known issue](../docs/known-issues.md) of recovery is one of parking.
The urgent job starts only once the room is free. A parked job's task might wait for a suspended actor while it holds a GPU or a bundle, so a job that holds anything after a minute goes on, and is not asked again.

**What it costs.** These are single runs on three local nodes of a crowded machine. The nodes together used 0.03 of a core when idle, 0.09 with 10 jobs queued, and 0.10 with 100, and `submit` took 0.7 s of CPU time with either.
An urgent one-line job had ended after 3.5 s when it had 3 small actors parked, and after 3.8 s with 30. Those were back 1.9 s later in both.

`examples/ppo` was parked once by hand, and printed each of its 40 updates once.

## Jobs that hold each other up

Claims did not end the problem that they were made for, since most people give none, and a claim is no limit.

| Option | Why not |
|---|---|
| Give every job a claim by default | Nobody knows its size, and a wrong one either idles the cluster or changes nothing |
| Park a job that has made no progress | Simulators loop on while their learner waits, so both jobs look busy |
| Park the younger whenever the elder's work waits | A backlog of tasks always waits, and sharing cores is what is wanted then |
| **Look for the deadlock itself, as the banker's algorithm does** | Chosen |

Every five seconds a node that lists an unended job asks all nodes what is waiting for room. If that is of two programs or more, it asks what each holds on each node. A program whose requests would fit once the others that can finish have finished is struck out, until none is.
Of those left, the fewest juniors yield that let the most senior go on: seniority is by priority and then by age, and a plain driver, which cannot be parked, is senior to all. The verdict must be the same twice.

A job that has yielded goes on when the other is gone, or when third parties and new machines leave the two more room than they had. To release it once its request fits by the sum was rejected on paper: where room is in pieces, it would be let go at once, and hold the other up again.

## Tasks, and work with no history

At first only actors and groups counted as holding, and a parked job's tasks ran on. So simulators that were endless tasks kept their cores from an urgent job for good, and two such jobs were never parted.

| Option | Why not |
|---|---|
| Count every running task as holding | Two sweeps always hold and wait, and the junior would be parked in vain |
| Stop only a parked job's long tasks | Its backlog would begin each of the rest, to be stopped 30 s later |
| **Count a task that has run for 30 s and twice its function's longest run; withhold all of a parked job's tasks** | Chosen |

Two sweeps of long tasks that begin together are still taken for a deadlock, and then run one after the other. Running tasks get 15 s. One that is blocked and holds only cores keeps its process, since a replay is the greater risk. What a detached actor has submitted, and what is recomputed, may be for another program, and runs.

Its test met two things that are not parking's own. A replay sits through each `time.sleep` again, and a task that makes no calls and mostly sleeps gets no savepoint, so one that was parked after a minute took a minute to come back. And a task lends its core for a moment at each savepoint, which lets waiting work in, so jobs whose tasks have savepoints seldom hold each other up at all.

An actor with no history, and a task with no retries or a GPU, cannot be stopped without loss. But a core is only a number, so they run on and *lend* theirs, as a blocked task does. Afterwards those are owed to the actor, as to one that has lost its machine. What is more than cores cannot be lent: see [S6300](bugs/S6300-jobs-that-cannot-yield.md).

## Timeouts

A task with `get(timeout=20)` on a parked actor raised, and so parking ended its job. The first cure counted a `get`'s timeout from when the node last saw the job parked. That missed four cases: the node looks once a second, so shorter ones ran out; `wait` was left out; a task's own threads kept time in the worker; and the job's actors take seconds to come back.

Now all count from 30 s after the job has gone on. To know when its last actor is back would take a poll of every shard, and was not built. So a restore that takes longer can still outlast a timeout, as after a death, and in those 30 s a `wait(timeout=0.1)` for something that never comes holds up its caller. A timeout of 0 only asks how things stand, and is answered at once.

**Not done.** A claim is not packed into nodes, so a job may be admitted whose actor fits on none. It then [has only less urgent jobs yield](bugs/O7608-urgent-jobs-claim-lies-in-pieces.md). There are no quotas, and anyone with the key may give any priority.
