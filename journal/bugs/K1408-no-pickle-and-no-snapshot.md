# K1408: an actor that asked for pickles, and could have none, died of a native draw

**Found by** the check of clients' records against the promises.

**How it showed.** It replied with entropy that it drew through `ctypes`, and died with its node.

**Cause.** `ctypes` rules out a pickle, and to ask for pickles ruled out snapshots. So nothing covered the reply.

**Fix.** If a reply cannot be replayed, and no pickle can be made, the actor takes output snapshots from then on (`turn_to_cuts`). One with threads does so only for a draw. One with `__upwell_save__` never does, since that is how a secret is kept off the disks.

**Test.** `pickles/pickled_actor_with_native_draw_dies.py`.

**Cost.** Such an actor's outputs each wait for a snapshot.
