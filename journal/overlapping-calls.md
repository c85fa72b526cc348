# Recovering an actor whose calls overlap

An actor is restored by running its calls again. When calls overlap, the log's order no longer decides the state: the
order in which they take turns does. Only the last option below was built; the others fell to counter-examples.

| Option | Why not |
|---|---|
| Hold replies until nothing is running, then checkpoint | A queue's `get` waits for a `put` whose reply would be held |
| A checkpoint with every reply | It has half of each call that is still running, and those would run again. Suspended coroutines do not pickle |
| Replay side by side, and compare replies | Right when it succeeds, but two calls that each `await` and then count would usually kill the actor |
| **Record the turns** | Chosen |

Every coroutine on the actor's loop is wrapped, and is named by its call and its place among that call's tasks. Each
resumption is a turn. The turns so far go ahead of whatever the worker sends, so all that it shows is in the log. (At
first they went only ahead of replies, which forgot that an outgoing call or a yielded item shows the state too.) The
core keeps them as opaque bytes, and a checkpoint cuts them.

Each turn carries the loop's time. In a replay the loop's clock is always the time of the next turn, so sleeps cost
nothing, and a timeout fires if it did before.

Threads can be preempted anywhere, so only their calls' beginnings and ends are turns. After an overlap the worker says
that it is unsure, and the node then ends the actor on a differing reply where it would otherwise warn.

A first design had the node judge whether a replay was exact, from whether any call had been skipped. That would have
made every reply after one poisonous call a matter of life and death. The worker knows whether the skipped call had
taken any turn, so it decides.

**An actor that always has a call running** was at first never checkpointed: new calls were held back only while the running ones
kept finishing within 20 ms. Holding them until all have finished would deadlock a queue, and a fixed limit is too short for some
actors and a needless stall for others. So the limit is twice the slowest recent call, once the last checkpoint is ten times as old
as that. Each wait in vain makes the next four times as distant, and the node's own rule keeps all such pauses to a fiftieth of the time.

Not solved: a call or a background task that never ends. To run it again from its first line beside a checkpoint would repeat what
it has done to the state.
