# U7809: unused launcher blocks every mend

**Found by** a tester. An ordinary mend is refused, for a false reason. No fault. The project has a `run.py`, a launcher that uses `subprocess` and `sys.executable`, which the job never imports or runs. The script has the word "run" in a comment. `resume --reload` then refuses an edit to any plain function of any module: "a Python command that the job runs may use it". In the control the comment is not there.

**Cause.** A file counted as the job's if any other had its name, even within a comment. The first fix of U7121 caused it.

**Fix.** Only those count that the script imports or names in a string, however indirectly. Of any other only the classes do, which settings may name.

**Test.** `tests/bugs/mending/unused_launcher_blocks_every_mend.py`.
