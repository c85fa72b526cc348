# U4: a reply that had been read became `ObjectLostError`

**How it showed.** A declared task read a reply from a declared actor, and wrote down its ID. Their machine died, and the driver cancelled the task
and killed the actor. After 30 s that ID raised `ObjectLostError`, for good.

**Found by** the audit of `d39d859`.

**Cause.** The reply was shown before it was saved, so only a replay could give it again. A kill waited 30 s for that, and then gave the call up.

**Fix.** An actor's reply is shown only once it is saved: see [R7](R7-lapsed-session.md), which also has the cost. A kill waits for nothing.

**Test.** `tests/bugs/storage/read_reply_becomes_lost.py`.
