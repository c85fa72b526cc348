# U7117: death undoes a mend of a lone script

**Found by** a tester of 0.3.0. WRONG answer, after one ordinary fault. A script that trains by itself, as CleanRL's do, raises at step 5. It is mended by `--reload`, which also changes its function `rate`. Its node dies at step 7, before its next savepoint. Seen: the recovered script has the old `rate` for good. Its weight falls from 305 to 9 between two lines of its log, and nothing is said. Right: it ends at 505. The control kills nothing.

**Cause.** That of U7116.

**Fix.** That of U7116. A script that is started afresh after an edit now also runs the edited source.

**Test.** `tests/bugs/mending/death_undoes_a_mend_of_a_lone_script.py`.
