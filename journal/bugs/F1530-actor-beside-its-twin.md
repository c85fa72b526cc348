# F1530: an actor that was recovered beside its twin shared that one's files

**How it showed.** It wrote over the other's state, cleared its folder of checkpoints and read its journal. A link led to a stranger's file.

**Found by** the tester of the core.

**Cause.** A hidden name held only while its file existed. Folders and logs were never displaced, and a link kept its old target.

**Fix.** An actor keeps a hidden name for life. A log that it has had to itself and reads is displaced, and so is a folder that it has made and lists, and in which it has seen only its own files (`replay/twins.py`). Its links are pointed at the hidden names.

**Tests.** The four programs `disks/moved_actor*`.

**Cost.** Others do not find such a folder or log by its path. The warning says where it is.

**Left.** A name that neither actor had when one of them moved is common to both, unless it is in such a folder.
