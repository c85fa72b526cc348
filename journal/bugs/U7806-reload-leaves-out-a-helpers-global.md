# U7806: reload leaves out a helpers global

**Found by** a tester. ERROR, no fault. A task of the script calls a plain helper of the script. The helper is edited to read a table that the script had computed. `resume --reload` says that the job goes on with the edits, and the task raises NameError, though the edited script is right. With `--new` the helper is a new function. Right: [0, 1, 2, 30, 40, 50], or a refusal with nothing changed, as in the control, where the task itself comes to read the table.

**Cause.** Only remote functions were checked for globals that had not been sent with them.

**Fix.** So is any definition of the script that may travel, with the plain functions that it comes to call.

**Test.** `tests/bugs/mending/reload_leaves_out_a_helpers_global.py`.
