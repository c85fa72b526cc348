# F5: a replay was half recorded and half live

**How it showed.** A task that drained an inbox returned half of its messages, on a machine with another boot ID, or with its helper in `site-packages`.
A task that trained 2 MB of weights trained them twice.

**Found by** the audit of `d39d859`.

**Cause.** `exists` was asked afresh on any other machine. Questions were recorded only for user code, `scandir` never, and files only up to 1 MB.

**Fix.** All are recorded, for packages and the standard library too. `exists` is asked afresh only if the path now leads to another disk. A file is kept up to
256 MB ([F8](F8-files-in-memory.md)). Each read of a larger one is checked, and an actor's reply then goes with a checkpoint.

**Tests.** The programs of F5 in `tests/bugs`, and `test_a_large_file_that_has_changed_is_replayed_as_it_was`.

**Cost.** A file that is read is hashed and, if an output follows, copied to the store. See [F1](F1-changes-made-again.md).

**A file of over 256 MB** that changed before a task's replay was read as it was by then (`huge_file_changes_under_a_replay.py`, and `open_huge_file_...`). A task that has read 64 MB of such files now takes a savepoint
ahead of its next call or item, unless it holds most of that in memory (`_worker/inputs/large_files.py`). That took 0.8 s on a crowded machine.

What it read since the last savepoint was read again (`part_of_a_huge_file_changes_under_a_replay.py`). Now each read of such a file is kept like any other input, up to 256 MB between two savepoints ([F86](F86-streamed-file-filled-the-disk.md)).
So a task that streams a large file and makes calls has it copied to the store, 64 MB at a time. For 600 MB in pieces of 4 MB that took 8.8 s and not 3.2, on a crowded machine.

**Still open.** A task that reads more than that, and holds it or has threads, reads the rest again (`held_huge_file_changes_under_a_replay.py`). So does native code that is given a file of over 32 MB. The user is told.
The old bytes must be kept somewhere, and no bound on that is right for every file. With none, each of a thousand tasks that load one large model would store it three times, and wait when the disks were full.
A bound of 2 GB was tried, and made that program right. But three tasks that each loaded 300 MB then took 5.1 s and not 1.0, and each needed 634 MB and not 335, which could end a program that meets no fault. A savepoint has [a harm of its own](F13-native-readers.md), too.

A file that the disks have no room for is read again too (`file_that_fits_no_disk_changes.py`), with a warning. We tried having the step wait ten seconds and raise, [as for other inputs](S70-large-input-left-out.md), and undid it.
That failed programs which meet no fault and run well without it. On three nodes that shared 400 MB, two of six actors that each read 50 MB raised. One that read 3 MB in each call raised from about its fortieth on, and
from its thirtieth if room was kept for checkpoints.

**Native reads** by a step's own thread are now [on the tape](../native-files.md), MuJoCo's includes among them (`native_reads_are_replayed.py`). A `pyarrow.dataset` reads in threads of its own, and is not.

**What is too much to keep is now noise,** so a savepoint goes ahead of the next output, however much the task holds. A job that keeps another's file mapped takes cuts, as one with a library's thread does (`mapped_input_changes_under_a_replay.py`).

**A large writable map** now calls for cuts too, with each output and with any store after a wait ([stores to maps](../stores-to-maps.md)).

**A task no longer mixes two versions.** Once it has read a file that differs, it fails if any call differs too, or if logged changes lie ahead. A file that a library's thread reads is known for that by its size and date.
A savepoint in place of a refused file was weighed and not built. An image needs the same room, and each try would hold an output up for seconds.

**That savepoint was then tried,** behind every recorded file of over 16 MB, and made `file_that_fits_no_disk_changes.py` right. So the guess about room was wrong: an image may use what a node keeps for checkpoints.
It was not kept in that form, since it would cost every task that reads such a file an image. The worker has yet to be told which file was refused.

**The worker now asks.** Once it has kept 1 MB of files, it reads them back ahead of its next call, item or change (`nondeterminism/recorded_files.rs`). If one was refused, its outputs wait for cuts as a precaution, so no step fails for
lack of room. `file_that_fits_no_disk_changes.py` is right. The cost is one more save ahead of such an output, which was not measured. To ask ahead of a reply too was tried and undone: that has a checkpoint already if one is smaller than its inputs, and the cuts took its room.

**Still open,** for a file of under 1 MB, and where no cut fits either: `file_and_snapshot_fit_no_disk.py`.
