# K1713: a pickled actor lost a logger that `getLogger` had not made

**Found by** the tester of the operator's tools, as a lead.

**How it showed.** After a recovery the actor silently logged nothing.

**Cause.** A logger is pickled by its name.

**Fix.** A checkpoint holds the attributes of one that its name does not lead to.

**Test.** `tests/bugs/pickles/pickled_actor_stops_logging.py`.
