# G12: a `working_dir` had another path on the next machine

It was unpacked under `TMPDIR`, which a batch system sets differently on each machine. An actor that had kept a path or an open
file could not go on elsewhere. Now it is always under `/tmp`.

**Found by** the audit of `d39d859`.

The path still differed if the user's ID did, or on a machine where the usual name in `/tmp` was taken and the folder was under `~/.upwell`
([X3](X3-temporary-names.md)). So a checkpoint says where the folder was, and a restore unpacks it there too, if no other user controls that place.

Tests: `working_dir_moves_under_an_actor.py` and `working_dir_moves_from_a_taken_name.py` in `tests/bugs`.

## What stayed open

An actor that has kept the path fails to find its file on a machine where another user has taken that name:
`working_dir_moves_to_a_taken_name.py`. No name in a shared folder can be had for sure on every machine, since
another user can see it on one and take it on the next. It needs a mount namespace for each worker, which many systems forbid.
Worse, it reads whatever that user has put at the path, though it [imports nothing from there](X133-restored-actor-imported-anothers-module.md).

A namespace was tried for just that restore, with the machine's own folder mounted over the taken name. As root the program passed. Anybody else needs a user namespace too, and the kernel refused that
with `EINVAL`, since a worker has threads by then. It was not kept.

## Fix

Such a machine is refused for a pickle too, if that has the folder's name anywhere in it (`refuse_paths_into`). The actor is tried elsewhere, or replayed, or waits, and the driver is told. One that has kept no such path goes on there as before.
The program asked for the file on the only machine left, which no system can give. It now plants other rows there, and asks that the actor read its own once a third machine has joined.
