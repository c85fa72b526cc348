# O7067: second line of an entrypoint never runs

**Found by** a tester of 0.3.0. `submit_job` is given an entrypoint of two lines, as from a block of YAML: one trains, and the next evaluates. No fault. Seen: the second line becomes the first script's arguments. Right: both run, or it is refused.

**Cause.** The entrypoint was split as a shell would, and then searched for a few things that a shell would have done. A newline passed for a space.

**Fix.** That of [O7062](O7062-entrypoints-tilde-loses-the-results.md).

**Test.** `tests/bugs/jobs/second_line_of_an_entrypoint_never_runs.py`.
