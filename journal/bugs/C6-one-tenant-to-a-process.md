# C6: a worker passed from one program or `runtime_env` to the next

**How it showed.** With no fault, tasks had the decimal precision, the variables and the PyTorch settings of a program that had ended. `TZ` and `TMPDIR`
in `env_vars` were ignored.

**Found by** the audit of `d39d859`.

**Cause.** Any idle worker took any task, and swapped only its path, its directory, the named variables and the user's modules. Variables were set
long after Python and its libraries had read them.

**Fix.** A job names its *tenant*: one program in one environment. A worker serves one tenant for life, and an actor gets one that has run nothing.
A worker with `env_vars` is forked from a template that was started with them (`_worker/templates.py`). If Python will not start with them, the job
raises `RuntimeEnvSetupError`. The swapping of modules and variables is deleted.

**Tests.** `tests/bugs/run/program_inherits_anothers_process.py` and `env_vars_come_too_late.py`, `tests/test_environments.py`, and the pool's own.

**That fix had a bug.** `exec` refuses a variable of over 128 kB, so its job failed. A very long one is now set in the worker:
`test_a_variable_may_be_too_long_to_start_a_process_with`.

**Later.** Such a template took `UPWELL_SOCKET` from the program, so work that was given a worker's whole `os.environ` never started on another node
(`tests/bugs/environments/task_passes_on_its_environ.py`). And a program that replaced `PYTHONPATH` could hide Upwell's own libraries from it. Now it keeps
its node's socket, and falls back on its node's path.

**Cost.** Each program imports its libraries afresh in each worker. Each set of `env_vars` costs a node one start of Python, and a template that lives
as long as its workers. Not measured.

**Format.** `Demand` has a `tenant` in place of `Conditions::environment`, and `Hello::Worker` says with which variables the worker was asked for.
