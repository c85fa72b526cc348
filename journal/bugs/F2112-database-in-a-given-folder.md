# F2112: an actor died if its database lay in a folder that the next machine lacked

**Found by** the tester of the fix for F1533.

**Cause.** A replay made such a folder for other files, but not for `sqlite3.connect`.

**Fix.** It does.

**Test.** `sqlite/database_in_a_given_folder_kills_its_actor.py`.
