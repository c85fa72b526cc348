# K8: the engine emptied the user's `locals()`

**How it showed.** With no fault, `settings = locals()` was `{}` after a checkpoint of its thread, or after its call had been preempted.

**Found by** the audit of `d39d859`.

**Cause.** Before Python 3.13 `frame.f_locals` is the very dict that `locals()` returns, and the engine cleared it so as to keep no values alive. Merely asking for it also writes over that dict.

**Fix.** The variables of a function that names `locals` or `vars` are not looked at. Such a frame is known by its line alone, and is not pickled. Any other frame's dict is cleared
only if nothing else refers to it.

**Tests.** `locals_emptied.py`, `locals_emptied_by_preemption.py`.

**Cost.** A replay knows less of where such a function was preempted. No time was measured.
