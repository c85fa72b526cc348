# M3: a checkpoint kills a large actor

**How it showed.** An actor with about half of its machine's memory is killed by its own checkpoint, again and again.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** An image wants free memory of three times the actor's own. After three refusals the actor turns to a pickle, for which
nothing asks whether there is room.

**Still open.** `tests/bugs/limits/checkpoint_kills_large_actor.py` shows it. No fix has been tried.
