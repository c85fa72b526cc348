# G1120: a restarted runner evaluated untrained weights

**How it showed.** `train()` gave a random policy's return.

**Found by** the tester of the clients.

**Cause.** Exactly one call failed after a restart, and RLlib did not read that one's reply.

**Fix.** Up to eight calls fail, until RLlib probes the actor, which it does only once it has noticed.

**Test.** `code/restarted_runner_evaluates_untrained_weights.py`.

**Cost.** None.
