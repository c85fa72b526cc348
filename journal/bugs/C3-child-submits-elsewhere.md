# C3: submissions from a `multiprocessing` child returned an ID and never ran

**How it showed.** `f.remote()` in a child of a connected driver silently started a private node, which ended with the child.
Children that ran ahead lost their last calls.

**Found by** the audit of `d39d859`.

**Cause.** A child forgot its parent altogether. Only `atexit` saved provisional work, and such a child runs none.

**Fix.** First use in a child joins its parent's cluster and namespace, however the child was started. A forked one also inherits
the `runtime_env`. A child never runs ahead. Flushing from `multiprocessing.util.Finalize` was set aside, since `with Pool()` ends
its children by a signal.

**Tests.** `tests/bugs/processes/forked_child_submits_elsewhere.py`, `run_ahead_child_ends_unsaved.py`, and
`test_a_child_process_joins_its_parents_cluster`.

**Cost.** `run_ahead=True` gains nothing in a child process.
