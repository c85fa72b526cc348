# G1105: tasks ran other code than their caller

**How it showed.** After a reload, a change to `sys.path` or the import of a namesake, warm workers and new ones gave different answers. A `working_dir` hid every reload. A module from a folder that was added later was not found.

**Found by** the tester of the clients.

**Cause.** Only the reload of a kept file began a new edition, and so took other workers. The path and the sources were taken at a function's first use, and the archives once.

**Fix.** `sources/outline.py` works out what each name stands for, and is consulted at each submission. A name that changes its meaning begins an edition, whose archives get the driver's modules. Anything merely added sends the stored code again, with the captures that it had. The driver also offers each later module to its shard, for actors that exist already. A worker takes its caller's order of the path, and gives way to a new one if it has a module that this would hide. A submitted script's reload begins an edition too.

**Test.** `environments/reload_of_late_module_mixes_versions.py`, `environments/reload_is_ignored_with_working_dir.py`, `environments/reused_worker_imports_another_file.py`, `environments/task_runs_namesake_of_a_module.py`, `environments/argument_from_a_later_path_is_not_found.py`. `tests/test_callers_code.py`.

**Cost.** Each submission of a driver compares the path and its own top-level modules, and each later import of one waits for a save. With C1108, a submission in a batch takes 5.2 µs of its thread's time, where it took 2.7. That is the best of five rounds on a busy machine, and only the older build had link-time optimization.
