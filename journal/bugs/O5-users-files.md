# O5: `upwell node --dir D` deleted the user's own files in D

A node adopted any folder, changed its mode, and removed what looked like its own drafts and old recordings.

**Found by** the audit of `d39d859`.

Before it changes anything, or makes a key, it now refuses a folder that is not a node's and holds more than a key, a log or
`lost+found`.

The sweeps of old recordings and of unpacked `working_dir`s likewise removed all that was old in their folders. Those can be
`failures` and `packages` in `UPWELL_HOME`, if another user takes their usual names. They now remove only what has a name that they give.

Tests: `tests/bugs/membership/node_dir_deletes_users_files.py` and `tests/bugs/security/stranger_turns_sweep_on_users_files.py`. It cost nothing.

The spare copies of libraries had the same fault, with `libraries` in `UPWELL_HOME`: `only_spares_are_removed_to_make_room` in `crates/snapshot`.
`upwell profile` checked its output's path and then opened it, so another user could put a link there in between. It now goes by what it has opened, as
`replay --save` does, and so only its owner can read the file. `tests/test_following.py` requires that.

A link that was there only between the two checks was still followed, to a file of the user's own. `private::write` now follows only a link that it has seen to be
the user's: `nothing_is_written_through_a_link_that_comes_and_goes` in `crates/link`.
