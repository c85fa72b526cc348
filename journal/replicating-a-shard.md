# Replicating a shard

**Problem.** Any backup may be promoted at any moment, so each must hold every saved record and blob at every moment:
while it is reconciled with a new primary, while a snapshot arrives, and after a power loss in the middle of either.

**Chosen.**
- An entry is named by its epoch and index, and a new primary opens with an empty one. Nothing is saved until that entry
  is. So the furthest disk is simply the one with the highest last epoch and then the most records.
- A snapshot is used only once all that it covers is saved. Using it at once was rejected: a backup would then hold a
  snapshot that the next primary may lack, and could replace it only by giving up saved records for a while.
- A learner is proven in two steps. When it is close, saves start to wait for it; when it has all that is saved, the
  coordinator is asked. Waiting for it to draw level by itself need never end under load.
- On a timeout the primary asks for a receipt rather than sending the data again, so a slow path gets no more load.
- A follower's delay is the sum of the timer's intended waits, not elapsed time. A paused primary therefore evicts no one.

**What failed.** A learner was first required to have only the blobs that the primary's tables name. Seed 1856 of the
random test lost eleven blobs that way. A backup was promoted with a shorter log than another backup's, proved a learner
before it had saved anything, and was replaced by that other backup, whose unsaved tail named blobs that the learner had
never been told of. Now all that a primary holds at promotion counts as needed until its inherited log is saved. The race
has a test of its own name.

**Evidence.** `cargo test -p upwell-store copies` runs 100 seeds for each of disk and memory durability. Seeds 0 to 11,999
of each passed once after that fix. Nine bugs were planted by hand, and the tests caught eight: not waiting for backups,
acknowledging before the sync, using an unsaved snapshot, proving without blobs, not waiting for a learner that is being
proven, sweeping blobs early, removing segments early, and ignoring damage. The ninth is in `one-log-on-disk.md`.
