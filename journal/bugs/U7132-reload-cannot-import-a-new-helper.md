# U7132: reload cannot import a new helper

**Found by** a tester of 0.3.0. ERROR, with no fault. A paused job is mended by a new function in `utils.py`, which `learner.py` imports by `from utils import clip`. Seen: the command says that the job goes on, and the call raises `NameError: name 'clip' is not defined`. A second `--reload` is refused, since nothing has been edited. A new constant fails alike, and every other new line at the top level of that file is dropped with it. Right: the job ends with the mended value. In the control the module is called `helpers.py`, which comes before `learner.py`.

**Cause.** Files were edited in the order of their names, and one failed statement dropped the rest.

**Fix.** What a file imports is edited first, and each statement is run by itself.

**Test.** `tests/bugs/mending/reload_cannot_import_a_new_helper.py`.
