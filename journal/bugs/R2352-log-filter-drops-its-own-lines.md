# R2352: a log filter on `record.process` dropped every line after a recovery

**Found by** a tester, as a lead.

**Cause.** The filter compared that with a PID which the constructor had been told, and which a replay is told again. New records had the present one.

**Fix.** The process's own PID in a record equals every one that the program has been told, as a library's does ([L7](L7-stored-process.md)).

**Test.** `appends/log_filter_drops_its_own_lines.py`.
