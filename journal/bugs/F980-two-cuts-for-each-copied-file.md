# F980: `cp -r` of 90 files took over ten seconds

**Found by** timing commands once [their changes waited for cuts](../child-changes.md).

**Cause.** Each file waited for a cut as it was made, and for another at its first write. And a third of each cut went on a look at every entry of the machine's library cache, twice.

**Fix.** [One cut does for a copier's batch of files](../child-changes.md#copiers), and a process looks through the cache once.

**Test.** `tests/bugs/processes/running_copiers_make_each_file_once.py` shows that the copies are right through deaths. It does not time them.
