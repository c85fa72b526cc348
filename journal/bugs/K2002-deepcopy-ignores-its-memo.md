# K2002: after a pickle, `deepcopy` ignored its memo

**Found by** the tester of the fixes to recorded inputs.

**How it showed.** `copy.deepcopy(agent, {id(table): table})` copied the table too, so updates silently missed it.

**Cause.** The fix for [K1407](K1407-ids-change-in-a-pickle.md) told the user's code an object's old `id`, and libraries its address.

**Fix.** All Python code but the engine's is told the same number.

**Test.** `pickles/deepcopy_ignores_its_memo_after_a_pickle.py`.

**Cost.** One lookup for each `id` in an actor with pickles. Not measured.
