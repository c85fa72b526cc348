# G452: a kept source hid a module that the program had generated

**How it showed.** With no fault, a task wrote `kernel.py` and an actor imported it. The program's second run used the first run's file (10 for 20). A driver that rewrote a module for each round got the first round's each time.
A source with a syntax error stayed, though it had been mended. `pkgutil` found no plug-ins where the checkout was gone, and two modules that a driver had loaded under one name were taken for one.

**Found by** running small programs on the first release and on [the fix for G450](../a-job-keeps-its-code.md), which had caused them all.

**Cause.** Every change to a file was taken for an edit, unless the importing process had made it.

**Fix.** A step that writes a `.py` file, or whose command names one and changes it, says so to the driver's shard. A worker that finds a file changed asks there, and takes the new version as an input if the program wrote it or the old one
does not compile. Otherwise it warns. A replay takes what its first run took. The finder lists kept files too, and only an editable install is found by its name alone.

**Tests.** Four in `tests/recovery/test_sources.py`.

**Cost.** A round trip for each `.py` file that a worker writes. Not timed.

**Still open.** A driver's or a submitted script's own write is taken for an edit: `extras/driver_rewrites_a_module_each_round.py`. An audit hook could tell it from another process's. That was not built, since programs that stand in for a person,
as G450's does, make the edit in the driver, and it is not settled which should win. So is the write of native code, or of a command that does not name the file. Declared code has no tape, so if it imported a file before the program rewrote that, its re-run takes the new version and may raise `NondeterminismError`.
