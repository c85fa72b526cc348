# X2000: secrets in environment variables reached the disks

**Found by** review of the fix for [R1400](R1400-variables-were-not-recorded.md).

**How it showed.** A task read `PGPASSWORD`, or only copied `os.environ` for a command, and the password was in three nodes' logs. The release had logged no variable.

**Cause.** Every value that was read was recorded as it was. Nor did a read inside `unrecorded` count as a secret, since it makes no system call, so the cuts that followed were not sealed.

**Fix.** A value is sealed by the key in the nodes' memory, unless it is plain words and numbers under a name that suggests no secret (`crates/recorder/src/inputs/variable_entries.rs`). A credential is not logged. A read inside `unrecorded` seals the task's cuts.

**Rejected.** To seal every value would bring R1400 back, since `down` and `up` lose the key. A whole digest would let a password be guessed from the disk, so an entry has 16 bits of one.

**Test.** `test_a_variable_that_may_be_a_secret_reaches_no_disk_though_it_is_read` in `tests/recovery/test_surroundings.py`.

**Cost.** One request to the node for each such value in each process, and 52 more bytes in each entry. If one has changed and every node has been down, the replay reads the new value and the driver is warned.

**Limits.** No rule can tell a secret of plain words, under a plain name, from a setting. An image holds the whole environment, as it always has.
