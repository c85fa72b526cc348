# U7805: reload repeats a helpers effect

**Found by** a tester. TWICE and LOST, silent, no fault. The script's statement calls a helper and then raises at a typo. After `resume --reload` the helper is run again, since it is taken to change nothing: an item of a queue or an iterator is lost, an array is updated twice by `out=`, a line is written twice by `print(file=)`, or an `extend` that raised halfway adds its first items again. docs/jobs.md: calls are made again only if known to change nothing but what is printed. In the control each helper has the same effect in other words, and is refused.

**Cause.** A call was judged by its callee alone, and a method of an unknown object by its name.

**Fix.** Its arguments count too: an iterator, `out=`, `file=` and a `get` with no key. A call that has raised may have read a part of a generator. A method of an unknown object is still judged by a short list of names.

**Test.** `tests/bugs/mending/reload_repeats_a_helpers_effect.py`.
