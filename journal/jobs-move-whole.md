# A job moves whole, and only a shard at home runs anything

**Problem.** When a machine dies, one backup takes over its shard. If that node also had to run the shard's twenty
actors, it would have twice its share for the rest of the run. And a re-run task must find its history, behind a fence.

**Options**, weighed on paper.

- *Run everything at the promoted copy.* Simple, but overloaded, and impossible for a job that needs a GPU it lacks.
- *Let workers anywhere attach to the shard.* Every call of a displaced actor then crosses the network, for days.
- *Move the job, with its log, checkpoint and history, in one letter.* Overflow needs that move anyway.

**Chosen:** the last. Overflow, following an actor, affinity and recovery are one record, `Move`, and there is no fence to
get wrong: the job is in one shard or in one letter. A shard away from home runs nothing, so giving it back to a
restarted node interrupts no work, and there are never more shards than nodes.

**IDs are looked up, not derived.** The first plan was to derive a submission's ID from its caller and position, so that a
re-run would compute the same one. But an ID must also name its shard, and a re-run happens in another. So each process names
things afresh, and the history maps a position to the ID that was given the first time. A replay pays one round trip to
its node for each submission; a first run pays nothing. This is safe only because no ID leaves a node before its record
is saved, which is why `hex()` waits even in declared code.

**A finished call that replays differently** may not submit anything new, since that would repeat an effect in another
guise. Handing it the old ref would restore the state most closely, but would answer a different question. It gets a ref
that raises, and its driver is warned.

**Displaced actors overcommit.** With simulators on three quarters of the cores, losing one node of four leaves no core
for tasks, and with more there is none for some simulators. Waiting would turn a lost machine into a hang.
