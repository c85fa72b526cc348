# U7803: reload misses a line that main has passed

**Found by** a tester. WRONG, silent, no fault. A script's `main()` calls `config()` once, ahead of its loop. `config` is edited, `resume --reload` says that the job goes on with the edits, and the old settings go on. docs/jobs.md: refused, if used by a line that the script has passed. In the control the line is at the script's top level, and the edit is refused.

**Cause.** Only a variable was looked for in a running function, and a function only among the script's own statements.

**Fix.** A call whose result is kept ahead of a loop, or is given to a running function, counts as passed. One that the loop makes again does not.

**Test.** `tests/bugs/mending/reload_misses_a_line_that_main_has_passed.py`.
