# R154: SQLAlchemy's `Column(default=datetime.now)` raised in every task and actor

**How it showed.** With no fault, an insert raised `tzinfo argument must be None`. So it did with `utcnow`.

**Found by** programs written to test the Python API.

**Cause.** The stand-in had a field called `__func__`, which a built-in method lacks. SQLAlchemy read its signature, and gave it an argument.

**Fix.** The field has another name.

**Test.** `tests/bugs/clocks/clock_is_taken_for_a_method.py`. SQLAlchemy itself was run once, by hand.

**Cost.** None.
