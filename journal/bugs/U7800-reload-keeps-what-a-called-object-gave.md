# U7800: a reload keeps what a called object gave to a constructor

**Found by** a review of the check of edits. A constructor keeps the result of `model(x)`. An edit of that model's `__call__` or `forward` is accepted, and the old result stays, as it would if plain Python switched the code.

**Cause.** Uses are followed by their names, and that call has none. So it is with any method that a library calls back.

**Fix.** None. To refuse the edit wherever a constructor makes the class would refuse each typo in a model. To tell the two apart, a process would have to record which functions run within its constructors.

**Test.** `tests/bugs/mending/reload_keeps_what_a_called_object_gave.py`.
