# Shards talk by letters that both ends log

**Problem.** Shards must move jobs, return results, count holds, forward calls and claim names, and each of those has to
happen exactly once while either end fails over. Ray's own history shows how this goes wrong: most of its
reference-counting bugs are a message racing with a death.

**Options**, weighed on paper.

- *Each protocol retries and deduplicates by itself.* Reads would need no log. But every protocol needs its own fence: a
  job that one delivery refuses and a duplicate accepts runs twice.
- *One durable channel for each pair of shards.* A letter follows from the sender's log, leaves once that is saved, and is
  a record in the receiver's. Every protocol above it is written as if nothing failed.
- *Both*, with reads of small values outside the channel. A value with refs inside would still need a letter, so there
  would be two paths for one thing.

**Chosen:** the channel alone. The tables are then a pure function of the log, and the model check drives them as they are.

**The price.** Reading a value that another shard owns costs two saves as well as two hops. Three things keep that off
the main job's path: a job's arguments travel in its letter, a result is shown as soon as it arrives because the sender
has saved it, and a task goes to its actor. [Later](round-trips.md), a letter came to travel during its save.

**Holds are indirect.** A shard that is sent a ref holds it at the sender, not at the owner. The hold exists before the
ref arrives, so no count can reach zero while a ref is in flight, and a popular value's owner hears only from the shards
that it sent it to. Weighted counts were rejected because the weight runs out, and holder lists at the owner because they
make it hot.

**A wrong guess.** In-order channels were expected to keep actor calls in order by themselves. They do not once an actor
moves away and back, because a forwarded call is overtaken by a direct one. Calls therefore carry a turn. A job that
moves leaves a barrier behind its last call to each actor, for the same reason.
