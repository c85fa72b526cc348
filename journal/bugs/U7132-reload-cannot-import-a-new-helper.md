# U7132: reload cannot import a new helper

**Found by** a tester of 0.3.0. ERROR, with no fault. A paused job is mended by a new function in `utils.py`, which `learner.py` imports by `from utils import clip`. Seen: the command says that the job goes on, and the call raises `NameError: name 'clip' is not defined`. A second `--reload` is refused, since nothing has been edited. A new constant fails alike, and every other new line at the top level of that file is dropped with it. Right: the job ends with the mended value. In the control the module is called `helpers.py`, which comes before `learner.py`.

**Cause, from reading.** _worker/steps/mending.py:274 applies the files in the order of their names, so the import runs before `utils.py` has the name.

**Fix.** None yet. The tester proposed: apply a file's edit before an edited import of it, or try the failed statements again once all files are done. In the control the module is called `helpers.py`, which comes before `learner.py`.

**Test.** `tests/bugs/mending/reload_cannot_import_a_new_helper.py`.
