# F353: `bind` refused a Unix path that ended in NUL

**How it showed.** With no failure, it raised `ValueError`.

**Found by** programs written to test the last fixes.

**Cause.** F293's fix gave the whole path to `os.utime`.

**Fix.** The path is cut at its first NUL, as the kernel cuts it (`_worker/inputs/locations.py`).

**Test.** `network/bound_path_ends_in_nul.py`.

**Cost.** None.
