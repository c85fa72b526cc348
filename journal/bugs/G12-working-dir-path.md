# G12: a `working_dir` had another path on the next machine

It was unpacked under `TMPDIR`, which a batch system sets differently on each machine. An actor that had kept a path or an open
file could not go on elsewhere. Now it is always under `/tmp`.

Test: `tests/bugs/extras/working_dir_moves_under_an_actor.py`.

The path still differs if the user's ID does, or on a machine where `/tmp` cannot be used and the folder is under `~/.upwell`
([X3](X3-temporary-names.md)).
