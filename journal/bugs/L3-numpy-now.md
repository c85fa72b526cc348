# L3: NumPy's "now" changed in a replay

An actor stamped events with `np.datetime64(when)`, and was passed `"now"`. After a recovery all twenty acknowledged events had later times.

**Found by** the audit of `d39d859`.

**Cause.** NumPy reads that clock in C. The engine only searched the actor's bytecode for the constant, so as to checkpoint with each reply.

**Fix.** `_worker/inputs/numpy_clock.py` puts a stand-in in the place of `time` among NumPy's imports, so the reading is recorded, in tasks too. The search is gone.
Other libraries' clocks in C are still unrecorded: most are read for timeouts, which must go by the present.

**Test.** `tests/bugs/clocks/numpy_now_in_a_variable.py`. **Cost.** Such a reading calls into Python. Not measured.
