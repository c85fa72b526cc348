# K5: even a pickle of plain data changed answers

**How it showed.** `self.state is OPEN` was false after a recovery, and a dict's `np.nan` key was not found again.

**Found by** the audit of `d39d859`.

**Cause.** A pickle copies strings and floats, while the constants that they were come back with the code.

**Fix.** [The checkpoint is an image](K4-pickle-is-trusted.md).

**Tests.** `constant_loses_identity.py`, `nan_key_lost.py`.

**Cost.** As for K4.

**What is left.** An actor that [has pickles](../../docs/checkpoints.md) can still meet this.
