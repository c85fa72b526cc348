# F7043: replay brings back a removed folder

**Found by** a tester of 0.3.0. WRONG files, and then an ERROR. One ordinary fault: a killed worker. An actor's first call makes the folder `current`, its second uses a `TemporaryDirectory` in that, and its third renames `current`. Its worker is killed. An empty `current` is back, so the next `os.mkdir` of it raises `FileExistsError`. Right: it is gone. A folder that was removed comes back too, on any disk. `makedirs` of a folder that its call then moves does the same. The control kills nothing.

**Cause.** A replay makes the temporary folder again as scratch, and its missing parents with it (`lost_folders.make` in the shim of `mkdtemp`, _worker/effects/files/opening.py). Those are not noted as put back, so the logged rename or removal leaves them.

**Fix.** The folders that a replay makes only to hold its scratch are noted as put back, and go with that.

**Test.** `tests/bugs/files/replay_brings_back_a_removed_folder.py`.
