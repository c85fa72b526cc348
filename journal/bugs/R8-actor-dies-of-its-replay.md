# R8: an actor died for good when its replay differed

After one node's death every call raised `ActorDiedError`, and the acknowledged state was gone.

| The actor had | Fix | Test, in `tests/bugs` |
|---|---|---|
| Replied with its CPU time, or sent its PID from a coroutine | Both are recorded: [R2](R2-calls-applied-twice.md), [R3](R3-result-of-another-call.md) | `actor_reporting_cpu_time_dies.py`, `async_actor_reporting_pid_dies.py` |
| Popped a set of objects | They are hashed by a recorded number. Before Python 3.12 `None` is given the constant hash that it has since, and the template makes its tables again | `actor_with_set_of_objects_dies.py` |
| Walked a set of bound methods, functions or classes | They are numbered too, unless the worker had them before the program. A method whose owner has a hash of its own, or none, still goes by its address | `actor_with_set_of_callbacks_dies.py` |
| Recorded 256 MB of turns since it was last at rest | The record has no limit | `async_actor_outgrows_its_record.py` |
| Inserted into SQLite | A checkpoint goes with the reply, at any size | `actor_with_sqlite_dies.py` |
| Fetched from a server that had since stopped | The replay makes no connection: [F1](F1-changes-made-again.md) | `actor_dies_if_server_has_gone.py` |
| Read a helper's pipe | The helper is started again and sent the same, and the replay is given the first answers | `actor_reading_pipe_dies.py` |

**Found by** the audit of `d39d859`.

**Cost.** The record of an actor that never rests grows without end, and so does its recovery. It is warned that it cannot be checkpointed. Not measured.

**Found later.** `actor_with_set_of_callbacks_dies.py` failed in 12 runs of 36. The worker's older functions are known by their addresses, and one that was freed left its address to a
newer one, which was then not numbered. The older ones are now kept alive, and it passed 48 runs of 48.

## What cannot be recorded is noticed

An actor still died if its reply rested on a C library's entropy, on entropy under `unrecorded`, or on an address, as in a default `repr`. These are now *noise*: the call is
checkpointed with its reply, so it is never replayed, and a call or an item of its own waits for a savepoint (`crates/python/src/noise`, `actor_replying_with_native_entropy_dies.py`).

- **Draws.** A library that asks for `getrandom`, `getentropy`, `arc4random`, `/dev/urandom` or `std::random_device` is given a stub, which notes the call.
  A pool that is seeded once is then in the image, and repeats itself. OpenSSL's does not, but it asks for the PID at each draw, and that is noted too.
  They are not recorded, since every key of TLS would be in the log, and a replay might sign another message with the same nonce.
- **Addresses.** What a step gives away is searched for a number, in binary, decimal or hex, that is mapped in its process. One that stays inside does no harm to a replay.
  To record `id` would give a replay numbers that are not its objects', as `copy.deepcopy` and `ctypes` find them.
- **An actor that cannot be saved then**, as one with a sleeping thread, is compared by its replies with their addresses blanked. If only those differ it goes on, and its driver is told.
- **`unrecorded`.** The image has the secret, as the actor's next one would have had. A task is not saved for it.

Keys of `cryptography` and PyNaCl, and the IDs of `uuid_utils`, came back through two deaths. Ordinary use of PyTorch, MuJoCo, PyBullet, pandas, scikit-learn, Arrow and h5py makes no noise, and JAX makes some once.

**Cost.** Such a reply takes 60 ms and not 1.4, on a crowded machine, and 200 ms if the actor holds 320 MB. A worker searches each pickle that it gives away: random bytes at 7 GB/s, and hex at 1.7.

## A hash of a default `repr`

No search finds an address in a hash. So the address in the `repr` of a plain object or a function is now an input, and a replay makes the same text (`crates/recorder/src/inputs/reprs.rs`).
An object keeps the one that it has shown, and no two living objects show the same. With no failure it is the true one. After a replay it may differ from the object's `id`.

**Test.** `actor_hashes_a_default_repr.py`.

**Cost.** About ten bytes of inputs for each such `repr`. The time was not measured.

## Under the net

[The net](../the-net.md) records the clocks that native code reads, and notices a draw by a bare system call or in a library's own thread. The user's `id()` is noise too, so a number that is worked out from one survives.
The tests are `actor_replying_with_native_clock_dies.py`, `tests/interception/test_clocks.py` and `tests/interception/test_noise.py`. Where the first release had no image, each such `id` now costs one.

## Clocks under `unrecorded`

To leave `unrecorded` is now noise, since a savepoint is a delta and no longer an image (`actor_replying_with_unrecorded_clock_dies.py`). `saves=False` spares a call that only times itself.

## Without the net

There nothing notices a native clock, so each reply of an undeclared actor is saved: by a savepoint, or by a pickle if it has asked for those (`actor_replying_with_native_clock_dies_with_no_interception.py`).
That is only a precaution, so an actor that can have no snapshot goes on with its history. Cuts would be quicker, but were not tried: with no net, one that finds a thread in a native wait ends that wait early.

**Cost.** An empty call takes 15 ms there, and not 0.06, on a crowded machine. `deterministic=True` spares it. Such a node is not refused, and says so as it starts.

## Still open

All but the first of these now take a job that [can have no cut](R540-no-cut-can-be-had.md).

- A clock that C code reads where there is no net, in a task or in a call that has not replied.
  A stub on `clock_gettime` was tried. Every step of MuJoCo, and every call of JAX and Arrow, was then noise, at 60 ms each: they time themselves, and nothing shows that they keep the time to themselves.
  A stub that notes only `CLOCK_REALTIME` was tried next. That program was then right, and MuJoCo, JAX, PyTorch, PyBullet, SQLite and scikit-learn made no noise in twenty calls each.
  But all twenty of Arrow's and of DuckDB's did, where none had. It was left out, since nobody has yet tested what a save at every such call does to their users. It also misses `time` and `gettimeofday`.
  To take a clock under `unrecorded` for noise was tried too, and such an actor came back exact. But every call that timed itself there, as the documents advise, took 63 ms and not 1,
  and put the actor's memory on the disks. It was not kept.
- An actor that gave out `id`s as keys, and could not be saved with them, goes on with a warning. Its replay has filed the objects under other keys, so an old one finds nothing, or another object.
- An actor with threads or coroutines has no image with a reply. It gets a pickle, if it can have one and no other call is open. Otherwise it still dies of entropy, or of an address in a call of its own.
- A pool in an actor that has pickles, or that an earlier task has filled. A draw while a library is imported, or by `rdrand`. A number that is worked out from a library's own use of `id`, or from the `repr` of its own class, a generator or a lock.
