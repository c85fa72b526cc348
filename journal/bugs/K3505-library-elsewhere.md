# K3505: a library outside the interpreter's folder passed for the user's code

**Found by** a review of the design.

**How it showed.** With PyTorch for CUDA under `pip install --target`, an actor that asked for pickles had none.

**Cause.** A module was judged by the file of its top package, and `cuda` is a namespace package with no file. Two other places, which decide whose calls are recorded, knew a library only by `site-packages` in its path.

**Fix.** All three ask `ownership.is_installed` of the file itself. It is a library's if it lies in `site-packages`, or if a `RECORD` in its folder of the search path lists it. So a user's file in the same namespace stays the user's.

**Cost.** A folder of the search path is listed once in each worker. Native reads of such a library's data files still count as inputs, which costs a snapshot and no answer. Unfinished work of 0.2.0 that uses such a library is replayed by the new rule.

**Test.** `pickles/library_elsewhere_passes_for_the_users.py`.
