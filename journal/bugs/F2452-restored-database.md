# F2452: an actor died if its database was restored from a backup

**Found by** a tester, as a lead, and reproduced during the fix.

**Cause.** The copy has another inode. A cut was refused for that. An image was restored, but SQLite then refused to write, as it does to a file that has been moved. That half showed only once the machine was busy enough for the test's actors to take images.

**Fix.** Both renew their connections, as in [F480](F480-native-change-ahead-of-the-log.md). A cut does so only on the disk that it was taken on, since a file of that name on another may be a stranger's.

**Test.** `sqlite/restored_database_kills_its_actor.py`.
