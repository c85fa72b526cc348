# O13: `upwell down` on a backup ended the original

It trusted the PIDs in the copied `run/`, and removed the key that both share. A note of a process now has the device and inode of
the folder that it was written in, and counts nowhere else. The installed key stays while anything listens at the cluster's ports,
and `--dir` uses the folder's own key.

**Found by** the audit of `d39d859`.

Test: `tests/bugs/membership/down_on_backup_hits_original.py`.

Format: one more field in `run/node-K.json`. A note without it is trusted as before.
