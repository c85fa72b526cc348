# F7051: tar fails on an idle log

**Found by** a tester of 0.3.0. ERROR, with no fault: `tar` fails on a log that nobody is writing to. An actor appends a few lines to its log, flushes them and replies. The driver then archives the folder. `tar` says "file changed as we read it" and exits with 1, so `check=True` raises. Right: it exits with 0, as it does when the driver waits for two seconds first (the control).

**Cause.** The node removed its mark half a second after the last append, which changes a file's status.

**Fix.** A file that a worker has open *rests* with its mark. The mark goes as the worker closes it, and the worker waits for that.

**Cost.** To close a log takes a round trip to the node and its thread.

**Left.** The mark of a worker that dies, or ends with the file open, still goes up to half a second later. `tests/bugs/appends/closed_log_is_left_alone.py` checks the closing.

**Test.** `tests/bugs/appends/tar_fails_on_an_idle_log.py`.
