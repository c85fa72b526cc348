# G143: an actor whose own thread was at work was suspended as idle

**How it showed.** A script died with its node. Its saved task read a queue that an actor's thread was filling. That actor was suspended, and the task waited. So was a detached actor's child, which does not end with the script.

**Found by** programs written to test the core.

**Cause.** An actor counted as idle if it had had no call. And only its own options were asked whether it was detached.

**Fix.** One that has made a call in the last three seconds is not idle. What a detached actor has made is never suspended.

**Test.** `scheduling/busy_actor_is_suspended.py`.

**Cost.** A dead script's actor whose thread keeps making calls keeps its resources, as one with an open call does, until the hour is up or `upwell stop` ends the program.

**Limits.** One whose thread makes calls more seldom, or that loses its node while its script is away, is suspended until it is called.
