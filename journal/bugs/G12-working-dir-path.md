# G12: a `working_dir` had another path on the next machine

It was unpacked under `TMPDIR`, which a batch system sets differently on each machine. An actor that had kept a path or an open
file could not go on elsewhere. Now it is always under `/tmp`.

Test: `tests/bugs/extras/working_dir_moves_under_an_actor.py`.

## Still open

The path differs if the user's ID does, or on a machine where the usual name in `/tmp` is taken and the folder is under `~/.upwell`
([X3](X3-temporary-names.md)). An actor that has kept the path then fails to find its file:
`tests/bugs/extras/working_dir_moves_from_a_taken_name.py`. No name in a shared folder can be had for sure on every machine, since
another user can see it on one and take it on the next. It needs a mount namespace for each worker, which many systems forbid.
