# F2702: an actor's replay began again without end

**Found by** a look at why `sqlite/open_blob_kills_its_actor.py` had become slow. Its expected failure hid that the actor now hung, where it had died.

**Cause.** A transaction that comes out differently is [declared void](F2453-recovered-transaction-is-stale.md) in the log, and its step is replayed without it. Nothing is added to the log of a step that has finished, so the next replay met the same transaction.

**Fix.** A finished step does not go back (`effects/sqlite/conflicts.py`). Its commit is refused, and its reply is compared as any other is.

**Test.** `sqlite/finished_transaction_is_replayed_for_ever.py`.
