# S9: a founder that was given `--join` opened another folder

**How it showed.** Three nodes ran without `--dir`. After a power cut the founder was given `--join`, as the documents say. It made an empty
folder and a new ID, and the cluster never returned.

**Found by** the audit of `d39d859`.

**Cause.** The usual folder was `HOST-PORT` for a founder, and `HOST-PORT-FINGERPRINT` for a node that joins.

**Fix.** A node that joins first looks for a folder of this machine's that belongs to the cluster and is not in use. If it has chosen its
own port, it also takes one that had another.

**Tests.** `membership/founder_with_join_opens_other_folder.py`.

**Cost.** None.

**Left.** A machine with a new host name starts a new node, since machines may share a home folder. Give it `--dir`.
