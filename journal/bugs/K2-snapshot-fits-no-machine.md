# K2: a snapshot that fitted no remaining machine left its job waiting for ever

**How it showed.** A library was replaced, or the machines that were left lacked AVX2. A counter in pure Python never answered again.

**Found by** the audit of `d39d859`.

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

## Beyond the fallback

Any busy actor outgrows its fallback within minutes, and images are the default. So an update of libc, or a move to newer machines, left a plain counter waiting, where its pickle had survived both.

- Each machine that agrees to an image keeps *spares* of its libraries, in `/var/tmp/upwell-libraries-UID` (`crates/snapshot/src/image/spares.rs`). A restore maps the spare if the file
  at the path has changed, so the process goes on with what it had loaded, as a living one does. The test is `library_upgraded_under_old_actor.py`.
  Libraries of over 64 MB have spares too, in another 2 GB, if they come to 768 MB or less: `large_library_upgraded.py`.
- An actor that is drained, and that only an image could bring back, takes another and asks the machines afresh. If they object, it leaves as a pickle. The test is `old_actor_is_drained_to_lesser_machines.py`.

**Cost.** About 50 MB on each machine for Python and Upwell, copied once for each version. The folder keeps to 2 GB, and takes nothing more when its disk has under 1 GB free. A drain waits for one more image of each old actor.

**Given up.** Hard links in the node's folder would have served libraries of any size. But whatever was done to that folder, such as a `chmod -R` or a test's damage, would have been done to the system's libraries.
A pickle beside every image would run the user's hooks in every actor ([K7](K7-pickling-harms-the-actor.md)).

## Still open

An actor whose history has outgrown its fallback waits for a machine that fits if its node *dies*, and those that are left lack a processor feature or never had its libraries:
`old_actor_dies_among_lesser_machines.py`. So it does if larger libraries, such as PyTorch's for CUDA, are upgraded before its next image. Nothing is lost. Only the whole history would cure that, and it would fill the disks.

To restore the image anyway, and wait only if an instruction traps, would pass that test, whose machines only hide a flag. It would cure no real machine: glibc chooses its routines as it loads, and in a Python that was
looked at, `memmove`, `strlen` and `memchr` each reached an AVX-512 instruction within their first ten bytes. A pickle as a last resort was not built. Nothing can verify it once the image cannot be run, so it would turn a wait that
a user can end into [a silent loss](K4-pickle-is-trusted.md), also when the right machine is only being restarted.

**A drain no longer turns to a pickle,** since [that may lose state](K4-pickle-is-trusted.md#no-pickle-that-was-not-asked-for). So `old_actor_is_drained_to_lesser_machines.py` waits again.
