# G3301: a `working_dir` lacked a file that Git keeps

**Found by** trying Ray's public reports.

**Cause.** Each folder was matched as `name/`, which `name/**` matches, so nothing in it could be kept. Also, a deeper `.gitignore` could not keep what a higher one left out, and a line that ended in a backslash stopped `init`.

**Fix.** `_core/ignore_rules.py` translates each line, and the last that matches an entry decides. `pathspec` is gone: its patterns match all that lies below a name, where a walk needs the name alone.

**Tests.** `environments/ignore_file_drops_a_kept_file.py`. `tests/test_ignore_rules.py` compares random rules with `git ls-files`. With `IGNORE_CASES=6000` it found two oddities. An escaped slash after `**` needs a folder, which is now so here too. Git takes `a**/` for any depth, against its manual, which is not copied.

**As before,** only the files within the folder count, and not a repository's above it, which may well ignore the whole folder.
