# K2: a snapshot that fitted no remaining machine left its job waiting for ever

**How it showed.** A library was replaced, or the machines that were left lacked AVX2. A counter in pure Python never answered again.

**Cause.** The history was dropped once other machines had said that they could restore the image. They were not asked again.

**Fix.** What a checkpoint or a savepoint cuts off is put aside, encoded, as the job's *fallback* (`crates/store/src/tables/fallback.rs`). When no node that is left can
restore the image, or eight could not, `Record::FallBack` undoes the cuts and the job is replayed. A fallback holds the values that its steps need, but no
actor. The node drops one that passes 8 MB, or its share of 32 MB, and all of them when a disk is short. None reaches behind a checkpoint that went with a call's reply.

**Tests.** `library_upgraded_under_snapshot.py`, `remaining_machines_lack_a_cpu_flag.py`, and `tests/recovery/test_snapshots.py`. On clusters of unlike machines
the simulator's workers now fail to load a quarter of the checkpoints that have a fallback.

**Cost.** Up to 32 MB of memory for each shard, and as much on each copy's disk. The inputs that a step has read are logged ahead of a savepoint, and a constructor's
ahead of its checkpoint, where before they were left out. The time was not measured. The log has two new records, a job a new field, and `Reply::Restore` says whether there is a fallback.

**A leak that this caused.** A fallback could hold a ref whose value had not reached its shard, and so was not seen to contain a handle. That actor and its
resources were never freed, which the simulator's seed 8100555 showed. Such a fallback is now dropped too, so an actor that is shown refs and reads none has a
shorter one. The test is `fallback_keeps_an_actor_alive.py`. Asking for the value and deciding when it comes would keep more, and was not tried.

**What is left.** A job whose history has outgrown its fallback still waits for a machine that fits. Keeping histories in blobs would move that limit to the size of the disks.
Carrying the libraries would cure the first case, but PyTorch's are 3 GB. Neither was tried.
