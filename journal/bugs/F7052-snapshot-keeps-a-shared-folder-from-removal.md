# F7052: snapshot keeps a shared folder from removal

**Found by** a tester of 0.3.0. ERROR in place of a result. No fault, and default settings. The case needs `bindfs`. An actor writes each episode into a folder of its own on a shared disk, closes the file, and removes that folder. Now and then `shutil.rmtree` raises "Directory not empty". Right: it never does. A task with savepoints fails alike. The disk here is FUSE. Like NFS, it gives a file that is removed while open a hidden name. NFS itself was not tried. The control has snapshots off.

**Cause, from reading.** The fork that writes a snapshot inherits the actor's descriptors, and keeps them until it ends. So a file that the actor has closed is still open. The case prints who has it.

**Fix.** None yet. The tester proposed: have that process close the descriptors of ordinary files at once, or first copy what it needs of them.

**Test.** `tests/bugs/files/snapshot_keeps_a_shared_folder_from_removal.py`.
