# Damaged blobs

The core replies with a blob that it believes to be here. Only then does the runtime read the file, and it may find it
damaged. Two failures came of this: see [bugs](bugs/early.md).

**The reply waits.** The core hears of the damage and fetches the blob again, and the session's queue goes on once it is
stored. Waiting without limit could deadlock: a blob that has only lineage needs a core to be rebuilt, and the waiting
worker may hold the last one. Handing the reply back to the core would need a way to undo each kind of reply. So after
3 s the runtime ends the session and says that it did. The core charges nothing, and a driver reconnects. An embedded
driver cannot, but its node has no other copy either.

**Start-up reads every file before the node joins**, so that no copy is counted as having what it has not. That makes a
start as slow as reading the blobs once. Checking in the background would need a third state, between held and missing,
in promotion and in the proving of learners. A node that restarts itself in place skips the check.

**A scrubber then reads at most 16 MB/s**, in rounds ten minutes apart. A damaged file is written again from memory if the
bytes are there, since they may be the only good ones.

**A blob is lost when every other copy has told the primary that it lacks it**, unless the shard is short of copies while
some node is down, since that node may bring it back. The shard decides, because only it knows whether there is lineage.
The search goes on afterwards, but readers get an error.

**No learner is proven while a backup may have a blob that the primary lacks**, since proving it lets a draining backup
delete its copy. A time limit was tried first, and is wrong at any length: a fetch can be slower. Waiting for the blob itself
would keep a shard short of copies for ever once it is truly lost. So the primary waits for evidence: each backup sends the
blob, says that it lacks it, or stops being a backup. Saves go on meanwhile. The price is that a last backup which the
coordinator hears and the primary cannot is not replaced, and so nothing is saved, until that link heals or the backup dies.

**If the last backups have gone before sending theirs, the primary waits 300 s for them**, and saves nothing meanwhile. It used
to make the shard whole without the blob, so one rotten file and a partition of a few seconds lost a value (seed 207524, on a branch
that became `04cfcc4`). Here there is no evidence to wait for, since a dead node may never answer. Letting the shard save meanwhile would
need the coordinator to remember who must keep its blobs, for a case that takes a damaged file and two dead nodes at once. After
the 300 s the value is lost, and the backups delete it if they return.
