# Jobs that share a cluster

**The problem.** A second job's actors took the two spare CPUs. The first could not evaluate, nor the second start the rest, and both stood until they were stopped.

| Who decides which job runs | Why not |
|---|---|
| Each queued script, by polling | A sweep of a thousand jobs would take a thousand processes |
| A detached Python actor | It would run its first release's code for good, and belong to the job that made it |
| A placement group for each claim | No priorities, and a job's own groups would not fit inside it |
| **A thread beside a node, which keeps no state** | Chosen. It reads what `upwell list` could, and tells each job's shard how that job stands |

Only the last was built. Every node asks itself once a second whether a job waits in its shards. The one that lists the first waiting job makes the plan, and does nothing while a shard or a node is silent. Two may both take themselves for that one, so a plan must hold for two looks. Should both still act, two jobs run that do not fit, as any two could before.

**Queueing.** The script's actor takes a *ticket* as its argument. The job's shard makes that object, and seals it when told, so the queue is as durable as any call.
The order is strict, since filling gaps needs run times that nobody knows. Tasks are not counted against a claim: they give their cores back, and programs share them evenly.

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

Only actors and groups count as holding. Two jobs whose tasks loop for ever, or that both have actors which keep no history, can still stop each other. So can a job that needs a named actor of the one that has yielded to it.

**Timeouts.** A task with `get(timeout=20)` on a parked actor raised, and so parking ended its job. Now the node counts such a timeout from when it last saw the job parked.

**Not done.** A claim is not packed into nodes, so six free CPUs on three machines admit a job whose actor needs four. There are no quotas, and anyone with the key may give any priority.
