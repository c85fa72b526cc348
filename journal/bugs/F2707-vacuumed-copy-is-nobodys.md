# F2707: a copy made by `VACUUM INTO` was lost with its disk, or came back stale

**Found by** the tester of clients. The last release kept the copy of an actor with a thread.

**How it showed.** An actor's backup was gone after its machine had died. A task that published a copy by a rename in each round ended with the first round's.

**Cause.** Nothing knew that the statement makes a file. No checkpoint carried that, and a replay left it under its first name, where it failed the next round.

**Fix.** SQLite's authorizer gives the name, and refuses the first try. The name is saved as an intent, so a recovery removes what an attempt that died in the act has left. The copy is synced, and is the work item's own (`effects/sqlite/vacuums.py`).
A replay makes it again only if it is lost. If the database is not lost too, that is from its present rows, with a warning.

**Tests.** `sqlite/vacuumed_copy_is_lost_with_the_disk.py`, `sqlite/replay_publishes_a_stale_vacuumed_copy.py`, and the kind `publish_a_vacuumed_copy` in `make sweeps`.
