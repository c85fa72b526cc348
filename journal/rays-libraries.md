# Running Ray's own libraries

**The problem.** People who train policies on Ray mostly do it through RLlib and Tune, and `import ray.tune` was refused. A throwaway
import hook had shown that both run on our core, and that a replay harms them: a trial that was killed at step 25 of 30 was run again
from its first step, and overwrote 25 checkpoints.

## Where the code comes from

| Option | Verdict |
|---|---|
| Write our own Tune and RLlib | Not built. Users want those libraries, with their algorithms and plug-ins |
| Ship a copy of them | Not built. It is Ray's code, and it would fix the release for the user |
| Import the real `ray`, and patch its core | Not built. Whatever we forgot to patch would start a real Ray in silence |
| **Keep our `ray`, and load only the libraries from the installed one** | Chosen |

`_as_ray/modules.py` has the order of search. Ray's compiled core is never loaded, and a test looks for it in the process's memory.

**Names that are imported and never used.** Importing Tune imports Data, which imports dozens of the core's private names, and other ones
in each release. Listing them would break at every release. So a stand-in gives any name as a class that can be imported, annotated with
and caught, and that raises an error naming Upwell when it is called or tested. The same stand-ins then served 2.53 and 2.61 with no
branch on the release. Data is refused by hand, when a `Dataset` is made, since it would run with its backpressure off.

**Tune's registry** needs Ray's key-value store. Ours is a detached actor, which needed no code for recovery.

## Which actors are not replayed

A class gets `recovery="restart"` if any of its bases comes from Tune, RLlib, Train or AIR. Going by who calls `remote` would have
needed a look at the stack, and would miss a user who makes an env runner into an actor by hand. Making every actor of such a program
restart would take our guarantees from the user's own simulators.

**A restart that nobody noticed.** The first PPO run that lost a node looked well, but RLlib had counted no restart. It gives a runner its
weights back only after a call has failed. Ours had been idle when its node died, so the next call simply waited for the new process, which
sampled with untrained weights. The mean return went 65, 60, 42, 64. Ray fails calls that are made during a restart, which nearly always
catches this. We could have done the same in the core, but that rests on timing. Instead the first call after a restart of a library's
actor always fails, which costs at worst one more iteration without that runner. The test asserts that RLlib counted the restart.

**A search inside a submitted script** is refused when the script is replayed. We tried letting it go on: Tune found its trials' folders
already there, chose other names, and so differed at its 17th call. It was warned, and then stalled for as long as we waited (a minute),
with its main thread waiting for its turn behind TensorBoard's writer, which was blocked on a pipe. An error that names `Tuner.restore` is better.

## Handles from `get_actor`

In Ray they do not keep their actor alive. The first version did the same everywhere, and
`test_an_actor_outlives_its_driver_until_its_booking_is_over` failed: a declared task had been shown replies that were not yet saved, its
node died, the actor's maker left, and the re-run found no actor. Dropping a handle had become a kill that does not wait for a booking. So
only a driver's handle is weak, and it becomes an ordinary one when it is passed to a task or an actor.

## Measured

[The first comparison](first-comparison.md) has the table for 2.61. With 2.53, on cores that were shared with a load of about 60, PPO's twenty returns were again
exactly Ray's, but its median iteration took 1.99 s against Ray's 1.26 s, where on quiet cores with 2.61 it took 0.82 against 0.89 s. We did not
look into whether that was the load. With a node lost, that pair ended at returns of 362 on Upwell and 192 on Ray.
APPO, IMPALA, DQN with evaluation, PPO with two learners and PPO on the old API stack each ran three
iterations once, with no check of their learning.

## Wrong guesses

- PPO seemed to hang. It was PyTorch in the driver, spinning 24 threads on a busy machine. The programs now run with one.
- PBT never exploited, on Ray either: its interval is in seconds unless `time_attr` says otherwise.
- With `synch=True`, PBT ended a trial early and without an error in 3 of 8 runs on Upwell, with no fault, and once stalled on Ray itself.
  We suspected the order of our replies. But Tune's source shows that a trial which is exploited in the middle of a save has "stop" noted as its
  next decision, and the trials that ended had each just been exploited. We did not see that early end on Ray, whose four runs beside these did
  not finish in the minute that they had. The test now uses the default, asynchronous PBT, and passed 30 times of 30.
- A driver that drew a worker's last `tqdm_ray` bar while shutting down did hang. The bar asked for the node's address, which connected
  again, which waited for the shutdown. That stand-in now never connects.
