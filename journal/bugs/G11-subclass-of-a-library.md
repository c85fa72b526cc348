# G11: an actor died with its node if its class inherited from one of Ray's libraries

**How it showed.** The user's own subclass of RLlib's `ReplayBuffer` raised `ActorDiedError` after one death.

**Found by** the audit of `d39d859`.

**Cause.** `recovery="restart"` was chosen by the class's bases alone.

**Fix.** It is chosen only if the library's own code also makes the actor.

**Tests.** `tests/bugs/libraries/subclass_of_rllib_loses_its_state.py`. A test in `tests/ray_libraries/test_other_libraries.py` used
to require the loss.

**Cost.** None.
