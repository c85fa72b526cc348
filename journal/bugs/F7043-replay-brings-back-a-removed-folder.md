# F7043: replay brings back a removed folder

**Found by** a tester of 0.3.0. WRONG files, and then an ERROR. One ordinary fault: a killed worker. An actor's first call makes the folder `current`, its second uses a `TemporaryDirectory` in that, and its third renames `current`. Its worker is killed. An empty `current` is back, so the next `os.mkdir` of it raises `FileExistsError`. Right: it is gone. A folder that was removed comes back too, on any disk. `makedirs` of a folder that its call then moves does the same. The control kills nothing.

**Cause, from reading.** A replay makes the temporary folder again as scratch, and its missing parents with it (`lost_folders.make` in the shim of `mkdtemp`, _worker/effects/files/opening.py:498). Those are not noted as put back, so the logged rename or removal leaves them.

**Fix.** None yet. The tester proposed: pass them to `disks.note_put_back`, as `changes._enter_again` does.

**Test.** `tests/bugs/files/replay_brings_back_a_removed_folder.py`.
