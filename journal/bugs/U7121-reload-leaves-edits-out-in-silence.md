# U7121: reload leaves edits out in silence

**Found by** a tester of 0.3.0. WRONG answer, silent. No fault. `upwell resume --reload` says "The job goes on, with the edits", and the job goes on without them, with no refusal and no warning. Each of these should give [0, 1, 2, 30, 40, 50], or be refused: - default: `LR = 1` becomes 10, and is used as `def scale(step, lr=LR)`. - jit: the body of a function under `jax.jit` is edited. `functools.cache` does the same. - derived: a function is edited whose result the module keeps, as in `LR = schedule()`. - command: a module of the `--working-dir` is edited, and a call runs `python -c "import lab"`. With `--control` each job has a plain function instead, and is right. Fix: refuse these as the other stale uses are refused, and write edited files into the job's unpacked copy.

**Cause.** The check listed the edits that it refused, and every process patched whatever else it was given.

**Fix.** `carrying_over.py` accepts only the kinds of edit that are exact, and refuses all else before any process has changed. See [mending](../mending.md#which-edits-are-carried-over). All four are refused. Edited files are not written to the job's unpacked copy, since a replay would read them too early.

**Test.** `tests/bugs/mending/reload_leaves_edits_out_in_silence.py`.
