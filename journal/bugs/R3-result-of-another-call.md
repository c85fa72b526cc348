# R3: a re-run was silently given the result of a different call

A dict in another order got the first order's list. A child with other `env_vars` got the first child's result. A new PID as a seed got the old
seed's score, and a recovery rewrote `self.pid` but not the dict that was keyed by it.

**Found by** the audit of `d39d859`.

**Cause.** A digest left out what was thought not to matter: a dict's order, the environment, and any part of a value that looked like a PID, a host or a node.

**Fix.** A digest covers a dict's order, the `runtime_env`, the namespace, and a group's bundles. `_locations.py` and the rewriting of attributes are gone.
Where code runs is recorded like a clock. An old PID then stands for the present process in `os.kill` and its kin, an old host in `socket.bind`, and
an old node in an affinity, if that is given the very string that `get_node_id()` returned.

Resources and placement are still no part of a digest. They say where a child runs, and to run it anew for them would repeat its calls.

**Tests.** `tests/bugs/*/*_gets_other_result.py`, `recovery_rewrites_pid_attribute.py`, and `test_where_an_actor_ran_is_kept_and_stands_for_where_it_runs`.

At first too few functions knew that. A replay that began with `os.setpriority`, `resource.prlimit` or `psutil.Process` on its own PID raised, and so did one that bound
`gethostbyname(gethostname())` on another machine. The tests are `old_pid_names_no_process.py` and `tests/bugs/membership/old_address_cannot_be_bound.py`.

A command that a re-run started was given the old PID, and did not find it (`kept_pid_is_given_to_a_command.py`). It is now translated where it can be nothing else: in a path that begins `/proc/PID`, and after
the `-p` or `--pid` of `ps` and its kin. Any other number in a command stays, since `head -n 64` must not change for a worker whose PID was 64.

**Cost.** An attribute that holds a PID keeps the old one after a recovery, and C, or another process, is not told what that stands for. Speed was not measured.
