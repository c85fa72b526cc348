# F33: a replay ran the last version of a file of code in place of each earlier one

**How it showed.** A task wrote 24 reward functions to one file in turn, loaded each, and reported its score. After two deaths there were 49 reports.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** `importlib` and `runpy` read source without `open`, so that was not recorded.

**Fix.** A file that the user's code loads by `exec_module`, `load_module`, `reload` or `run_path` is recorded, and a replay compiles what it held (`_worker/inputs/sources.py`). So is the absence of such a file.
An `import` statement is left alone, unless a step has just written the file.

A module that another task had written was still missed, if `importlib.import_module` had found it and it had gone since: the replay raised `ModuleNotFoundError`. The user's files that this function finds are now recorded too,
with where it found them (`test_a_replay_imports_by_name_a_module_that_has_gone`).

**Tests.** `test_a_replay_runs_the_code_that_a_file_had_then` and `test_a_replay_imports_what_its_step_wrote_and_misses_what_it_missed`.

**Cost.** Such a file is read twice.
