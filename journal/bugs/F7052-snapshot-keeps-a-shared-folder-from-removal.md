# F7052: snapshot keeps a shared folder from removal

**Found by** a tester of 0.3.0. ERROR in place of a result. No fault, and default settings. The case needs `bindfs`. An actor writes each episode into a folder of its own on a shared disk, closes the file, and removes that folder. Now and then `shutil.rmtree` raises "Directory not empty". Right: it never does. A task with savepoints fails alike. The disk here is FUSE. Like NFS, it gives a file that is removed while open a hidden name. NFS itself was not tried. The control has snapshots off.

**Cause.** The fork that writes a snapshot inherits the actor's descriptors, and keeps them until it ends. So a file that the actor has closed is still open. The case prints who has it.

**Fix.** If a file on a shared disk was open as an image was taken, its closing waits until that image has been written. To close the writer's descriptors early would only have made the window shorter.

**Cost.** That closing may take as long as the image does.

**Left.** A file that only native code has open.

**Test.** `tests/bugs/files/snapshot_keeps_a_shared_folder_from_removal.py`.
