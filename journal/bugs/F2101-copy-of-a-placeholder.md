# F2101: writes to a copy of a descriptor were lost after a replay

**How it showed.** A task sent a solver's output to a file by `os.dup2`. After a death the rest of that was missing.

**Found by** the tester of the record.

**Cause.** The replay copied its placeholder, and the real file later took only the original's number.

**Fix.** A file that was begun afresh, and not closed, is real as soon as its number is given out. In a call that had finished it is when that is copied, since a later call may have closed it and written another version.

**Test.** `files/writes_to_a_duplicate_descriptor_are_lost.py`.

## A copy that outlives the original

The log took the original's closing for the file's, so a replay left the file alone. The same went for `fcntl`, a native `dup`, a number that native code had kept from an earlier call, and files opened with `"a"`, `"r+"` or `"r"`.
Of 24 such writers 17 lost data, and every reader was stuck at an old end of its file.

**Fix.** A handle stands for the open file, with all its descriptors (`effects/files/handles.py`).

- A duplicate that is left at the closing inherits the handle. The log says that the file is closed only once the last has gone. A closing that no shim sees is found ahead of the next call, item or request.
- The real file takes the number of every duplicate of its placeholder. It does so as the first unfinished call begins, since whoever has a number need not ask again.
- Native reads go unnoted only in the call that has recorded the file.

To open the real file at the `dup`, even in a finished call, would have written an old version over a later one.

**Tests.** `files/actors_duplicate_descriptor_loses_writes.py`, `files/second_descriptors_outlive_a_death.py` and `files/tasks_duplicate_outlives_its_file_object.py`.

**Cost.** To close a file whose number was given out lists the process's descriptors. A call whose native code reads a file that an earlier call opened, as `np.fromfile(self.file)` does, has a checkpoint with its reply.

**A regression,** found by the tester of this fix. Appends by a duplicate are in no log until it inherits the handle. The logged ones that followed put their cuts in reserve, and the replay made the first ones again.
To duplicate a file that appends now keeps all later cuts out of reserve (`appends/duplicates_appends_are_repeated.py`).
