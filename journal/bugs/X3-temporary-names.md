# X3: paths with known names in the temporary folder were trusted

Another user who made `upwell-ray-UID` could read a Tune run's files, and one who made `upwell-packages-UID` or
`upwell-failures-UID` stopped every `working_dir`, or all recordings.

**Found by** the audit of `d39d859`.

`private::scratch` now chooses these folders. If the usual name is not this user's own folder, the place is under `~/.upwell`.
Either is opened as a node's folder is ([X2](X2-strangers-key.md)). The usual place stays in the temporary folder, since a home
folder is often shared between machines, slow, or small.

Tests: `tune_uses_strangers_folder.py`, `stranger_blocks_working_dir.py` and `strangers_crash_note_fails_tasks.py` in
`tests/bugs/security`. The last is about the notes of changes to files, which the log has replaced.

One who made `/dev/shm/upwell-UID` turned a node's watermarks off ([S6](S6-machine-never-returns.md)). Those must not outlast a boot, so the folder stays there. It then has
a random ending, and is found again by its owner: `stranger_turns_watermarks_off.py`.

Cost: none measured.
