# F32: a replay could not enter a folder that had been removed since

**How it showed.** An actor ran each trial in a folder of its own, by `os.chdir`, and cleared away the last. It died in its replay.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** `os.chdir` was not recorded, and raised `FileNotFoundError`.

**Fix.** It is a request. A replay that finds the folder gone puts an empty one back, and takes that away when it comes to the removal, as in [F19](F19-removed-file-came-back.md).

It enters the folder that the first attempt came to, wherever a link leads by now, and goes along when it comes to a logged move of that folder.

**Tests.** `test_a_replay_enters_a_folder_that_it_has_removed_since` and the next.

**Cost.** The empty folder is there while the replay is in it ([F75](F75-entered-folder-came-back.md)).
