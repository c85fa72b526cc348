# S1206: a shard with one copy could not drop its values

**How it showed.** Two of a shard's machines died, and the rest had smaller disks. Dropping every ref freed nothing, and its actor never answered.

**Found by** the tester of the core.

**Cause.** A blob goes once its release is saved. That takes a second copy, which first had to be given every blob.

**Fix.** A lone primary's learner does without the blobs that have been freed, provided that it has the records which freed them. They no longer count in the shard's size either. The primary keeps them until the release is saved.

**Test.** `storage/lone_copy_cannot_drop_its_values.py`.

**Cost.** None. Values of up to 32 kB are in the log, which a second copy must still take whole.

A script that is waiting for a save, or that must first attach to another node, cannot drop anything. It waits for room, and is told so if it is attached.
