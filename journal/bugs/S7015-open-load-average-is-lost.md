# S7015: open load average is lost

**Found by** a tester of 0.3.0. ERROR, with one ordinary fault: a recovered actor cannot read the `/proc/loadavg` that it keeps open. A monitor with `checkpoint="every_call"` opens that file once, and reads it again in each call. After its node dies, its calls raise `OSError`. Right: it goes on, as it does with `/proc/meminfo` (the control). With default options it went on, in one run.

**Cause, from reading.** checkpoint/image/headers.py:22 (`_GAUGES`) knows the engine's own descriptors by their paths. So it leaves the user's out of the snapshot too, and nothing opens that again.

**Fix.** None yet. The tester proposed: have the session list its own descriptors by number, as it does its socket.

**Test.** `tests/bugs/images/open_load_average_is_lost.py`.
