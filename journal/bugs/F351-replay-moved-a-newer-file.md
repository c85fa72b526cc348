# F351: a replay made a logged move again with a newer file, and then removed it

**How it showed.** A task renamed `model` to `model.prev`, wrote a new `model`, and removed or archived the old one. After its worker's death the new one had gone. And after a reboot,
an actor's replay took a new batch from an inbox to the temporary folder, and removed it unread.

**Found by** programs written to test the fixes to files.

**Cause.** A move was made again if its target was lost or scratch, and its source was on the same disk. That was taken to mean that the source was lost too. It never did for a scratch target,
and F95's copies in savepoints and [an attempt at F125](F125-reboot-empties-temporary-folder.md), since undone, made more such targets.

**Fix.** A move is made again only if its source is lost, scratch, or put back by the restore (`_worker/inputs/changes.py`). Any other source stays where it is. A scratch target is given a copy of it,
since native code may have made it again and may read it next.

**Tests.** `replay_rotates_the_newest_away.py` and `reboot_takes_a_new_batch.py` in `tests/bugs`.

**Cost.** That copy, in a replay only. It was not measured. Onto an empty temporary folder the copy at first failed (`folder_is_renamed_onto_scratch.py`).

**What was left open.** This fix brought a lesser bug. A source that native code has made again is left in place, so a loop that fills and moves one folder finds its earlier files there, and can give a wrong answer
(`native_folder_is_left_behind.py`). To move it, as before, is what destroyed newer files. To tell what the replay's own native code has made has not been tried.
And native code reads such a source as it is now, which it also did before.

**The later fix.** What the replay's own native code has made is in the ledger of [its own files](../own-files.md), and so is moved.
