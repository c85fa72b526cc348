# C12: an actor whose handles were all dropped kept its core and its name

**How it showed.** A task that made and dropped six one-CPU actors in turn hung on four cores. So did a driver that showed each to
an actor which kept no handle.

**Found by** the audit of `d39d859`.

**Cause.** A history held every actor that it named, just as a live handle does.

**Fix.** A replay needs the replies, and not the actor. When a worker drops its last handle to an actor that has a name or
resources, it says so, after its inputs. The steps that it has run then let go of that actor. Actors with neither are left to the
history as before, since nobody waits for them.

**Tests.** `tests/bugs/objects/dropped_actors_keep_cores.py`, `dropped_actor_keeps_name.py`, `actor_named_in_history_keeps_core.py`,
and `test_a_rerun_needs_only_the_replies_of_the_actors_that_it_dropped`.

**Cost.** The actor's state is not kept. So a re-run that differs from its first run, and makes a new call to an actor that the
first had dropped, gets `ActorDiedError`. Keeping the state would take holds of two strengths in every shard. Format and protocol:
`Record::LetGo` and `Op::LetGo`.

**A checkpoint held it too.** A supervisor that replaced its helper hung, if it had been checkpointed with the old one. Its checkpoint and
savepoints now let go as its steps do, but not while one is being loaded, since a load that fails drops every handle.
`tests/bugs/objects/checkpoint_keeps_dropped_actor.py` shows it.

**So did values, and threads.** A handle that had come in a result, had been `put`, or had been passed beside a large array kept its actor, and so did one
that an actor's own thread had made. Large arguments now leave their handles with the call. The worker also names the values that it has seen the handle in and has
dropped, and one that only this history holds gives the actor up. Only its owner can know that, so a job that has moved asks by `Letter::Spent`.
It repeats all this for forty seconds, since news that came during a replay or a snapshot used to be lost.
`tests/bugs/objects/returned_handle_keeps_dropped_actor.py` shows these. The cost is five more searches of the history after each drop, and was not measured.

**So did a value that was never read,** as in `use.remote(load.remote())`, since the worker could not know what was inside. Its node now tells it, when the value is made and before a replay
(`execution/carriers.rs`), and it names that value like any other once it has dropped it. `unread_handle_keeps_dropped_actor.py` shows it. `Reply::Carrier` is new.

A handle among the arguments of a step that is still running keeps its actor, as on Ray.
