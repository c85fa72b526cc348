# F7: a scratch file killed its actor for good

**How it showed.** A call closed and removed a file that the last checkpoint held open. After a node's death the actor could not be restored.

**Found by** the audit of `d39d859`.

**Cause.** A restore had to open every such file.

**Fix.** A missing one is restored as a placeholder, whose reads come from the log. It is opened only for a use that is not in the log.

**Tests.** `tests/bugs/files/scratch_file_kills_its_actor.py`.

**Cost.** A pickle of an open file has its recorder's state too. A file that really is missing raises in the call that uses it, and not in the restore.
