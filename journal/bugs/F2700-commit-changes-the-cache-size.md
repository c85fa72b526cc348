# F2700: a commit to a WAL changed the file's suggested cache size

**Found by** a reading of [F1513](F1513-commit-in-doubt.md#a-toggle)'s fix.

**How it showed.** With no failure, a `default_cache_size` of 1000 read as 1001 after a commit. In a file that had none, `pragma cache_size` gave 500 or 501 in place of -2000.

**Cause.** Each commit flipped the lowest bit of that field, so that a recovery can tell whether it was made.

**Fix.** A value of the user's is never touched. A field that is clear is set to 509 by one commit, and cleared by the next. A worker's pragmas give SQLite's default in place of that number (`effects/sqlite/toggles.py`).

**Cost.** A file with a value of the user's has no toggle, so a commit in doubt is settled there by its rows.

**Tests.** `files/commit_changes_the_cache_size.py`.

**Still open.** A driver, an outside program and `select * from pragma_cache_size` see the 509 after every other commit (`files/driver_sees_a_commits_cache_size.py`). A worker that chooses that very number reads the default.

| Not taken | Why |
|---|---|
| The field's sign, which SQLite ignores | Its pragma stores only the absolute value |
| `user_version`, `application_id` or `schema_version` | Programs rely on those |
| A second commit that clears the field | A reader that had seen the first could then fail to become a writer, with no failure at all |
| No toggle | A commit would be lost again if another made the same change |
