# S22: watermarks came back with an old image, and vouched for it

**How it showed.** `/dev/shm` was a plain folder on the disk, as in a chroot. Two machines of three booted from old images, were
[sure](S6-machine-never-returns.md) of them, and went on without the third. An actor with 100 confirmed calls was gone.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Whatever was in `/dev/shm` was taken to be from this boot.

**Fix.** The file's name has the boot's ID.

**Test.** `membership/watermarks_in_a_disk_image.py`.

**Cost.** None.
