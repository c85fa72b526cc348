# U7807: reload refuses a learners update

**Found by** a tester. An ordinary mend is refused, for a false reason. A learner's `update` method is edited. Its constructor has `self.config.update(overrides)`, on a dict, so `resume --reload` says that `update` is used by __init__, which has run already. It takes a plain class: one given to `ray.remote(Learner)`, or an agent inside an actor. In the control the constructor uses `|=`.

**Cause.** Any `x.update()` was taken for a use of each method of that name. The first fix of U7123 caused it.

**Fix.** For a name that a dict, a list, a set or a string has too, the object must be made by a call of the job's own, or be named after the class.

**Test.** `tests/bugs/mending/reload_refuses_a_learners_update.py`.
