# O7067: second line of an entrypoint never runs

**Found by** a tester of 0.3.0. `submit_job` is given an entrypoint of two lines, as from a block of YAML: one trains, and the next evaluates. No fault. Seen: the second line becomes the first script's arguments. Right: both run, or it is refused.

**Cause, from reading.** `_as_ray/path/ray/job_submission.py:159` takes a newline for a space. It passes `~`, `*`, `{a,b}` and `# ...` on as they are, too: see `entrypoints_tilde_loses_the_results`. Yet it refuses a quoted `';'`, which is plain text.

**Fix.** None yet. The tester proposed: refuse an unquoted newline, `#`, `*`, `?` or `{`, and judge words before their quotes are removed.

**Test.** `tests/bugs/jobs/second_line_of_an_entrypoint_never_runs.py`.
