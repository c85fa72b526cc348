# S7015: open load average is lost

**Found by** a tester of 0.3.0. ERROR, with one ordinary fault: a recovered actor cannot read the `/proc/loadavg` that it keeps open. A monitor with `checkpoint="every_call"` opens that file once, and reads it again in each call. After its node dies, its calls raise `OSError`. Right: it goes on, as it does with `/proc/meminfo` (the control). With default options it went on, in one run.

**Cause.** checkpoint/image/headers.py (`_GAUGES`) knows the engine's own descriptors by their paths. So it leaves the user's out of the snapshot too, and nothing opens that again.

**Fix.** The session opens its own gauges with `O_NOFOLLOW`, which changes nothing else, and a snapshot leaves out only descriptors that have that flag.

**Test.** `tests/bugs/images/open_load_average_is_lost.py`.
