# G7152: ignored wheels give a riddle

**Found by** a tester of 0.3.0. A project has `--find-links dist` in its requirements, and `dist/` in its `.gitignore`, as the usual one for Python has. No fault. Seen: "Invalid URL ... relative URL without a base", about a file of Upwell's own. Right: it runs, as it does without `--working-dir`, or the message names the ignore file. The control ignores nothing.

**Cause, from reading.** `_core/interpreters.py:102` points the line at the copy of the folder, without asking whether that has the path.

**Fix.** A path in the `working_dir` that was not sent is refused, with the names of the ignore files. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/ignored_wheels_give_a_riddle.py`.
