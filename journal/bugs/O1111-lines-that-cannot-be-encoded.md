# O1111: lines that the driver's terminal could not encode were dropped

**How it showed.** Under Latin-1, one arrow cost two rows of a table.

**Found by** programs written from public reports about Ray and Dask.

**Cause.** `UnicodeEncodeError` was taken for a closed stream.

**Fix.** Such characters are escaped.

**Test.** `client/latin1_terminal_loses_lines.py`.

**Cost.** None.
