# G452: a kept source hid a module that the program had generated

**How it showed.** With no fault, a task wrote `kernel.py` and an actor imported it. The program's second run used the first run's file (10 for 20). A driver that rewrote a module for each round got the first round's each time.
A source with a syntax error stayed, though it had been mended. `pkgutil` found no plug-ins where the checkout was gone, and two modules that a driver had loaded under one name were taken for one.

**Found by** running small programs on the first release and on [the fix for G450](../a-job-keeps-its-code.md), which had caused them all.

**Cause.** Every change to a file was taken for an edit, unless the importing process had made it.

**Fix.** A step that writes a `.py` file, or whose command names one and changes it, says so to the driver's shard. A worker that finds a file changed asks there, and takes the new version as an input if the program wrote it or the old one
does not compile. Otherwise it warns. A replay takes what its first run took. The finder lists kept files too, and only an editable install is found by its name alone.

**Tests.** Four in `tests/recovery/test_sources.py`.

**Cost.** A round trip for each `.py` file that a worker writes. Not timed.

## A driver's own writes

Those were still taken for edits: `environments/driver_rewrites_a_module_each_round.py`. It was not settled which should win, since some of our programs stand in for a person by editing in the driver.
No person edits a file from inside a running driver, so the program's write wins. Those programs stay right, since they ask only that what has imported a module keeps it.

An audit hook in the driver sees its writes and renames, and the files that its commands name (`_sources/writes.py`). The next submission then begins a new edition, so tasks and new actors are *sent* the new version, on any machine.
A note in the driver's shard lets an actor that exists already take it from the disk. Declared code ignores that note, since its re-run must have what it was submitted with. A submitted script's writes count as any step's.

- *Only the note* would have been a few lines. But a worker that had run one round's task keeps that module for the next, and a machine without the file gets the first version.
- *Every file that a command names* was built first. But `cp reward.py runs/7/` would then have let a later edit in. The file must also have changed by the next submission.

Python's own cache of bytecode goes by whole seconds, and so would hide a quick rewrite of the same length. It is passed over when it is no newer than the source.

**What is left is the rule itself.** A change by native code, or by a command that does not name the file, is made by a process of which we see no more than of an editor. It counts as an edit, with a warning, and [the manual](../../docs/your-code.md) says so.
