# X9: `upwell replay` ran another user's files

It took any argument for a file if there was one of that name. An ID can be read in `ps`, so another user could leave a recording
under it in `/tmp`, and a recording is code. The debugger also ran the `.pdbrc` of the program's directory, whoever owned it.

**Found** during the work on these fixes. The check that showed it is not recorded.

Now hexadecimal digits are always an ID, a file is opened as a key is ([X2](X2-strangers-key.md)), and only the user's own
`.pdbrc` is read.

Tests: `replay_takes_strangers_recording.py` and `replay_runs_strangers_pdbrc.py` in `tests/bugs/security`.

Cost: a colleague's recording must be copied first, and a file that is named like an ID is given as `./NAME`.
