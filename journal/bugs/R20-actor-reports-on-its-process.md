# R20: an actor that reported on its own process died at its first recovery

**How it showed.** A method returned its peak memory, a line of its log with the time in it, its thread's ID, a free port, `id(self)` or `was_current_actor_reconstructed`.
The replay's reply was different, so the actor was ended for good.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** None of these was recorded.

**Fix.** What is only a reading is recorded: `getrusage`, `os.times`, free disk and their kin (`_worker/inputs/gauges.py`), the time, process and thread in a log's line, the time of an event loop, and `ssl.RAND_bytes`.
What names something cannot be, since code goes on to use it, and an old port or address would lead nowhere. A class whose code asks for one now has `on_divergence="warn"` by default (`_identities.py`).

That search at first asked each attribute of the class for `__func__`, so one whose `__getattr__` raised `KeyError` kept the actor from being made
(`test_making_an_actor_asks_nothing_of_the_attributes_of_its_class`).

**Test.** `tests/bugs/identity/actor_reports_on_its_process.py`.

**Cost.** Such an actor also goes on, with a warning, if it differs for another reason. A replay's log lines have their first times. The names are looked for in the class and in the functions
of its module that it uses, so one that asks by way of a library is still a case of [R8](R8-actor-dies-of-its-replay.md).
A reply that shows an address is now checkpointed, so the search matters only where that cannot be done.
