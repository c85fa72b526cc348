# O14: `init(num_cpus=2)` passed over the running cluster without a word

A size was taken for a wish to have a private node. Now one rule finds the cluster, and only `init("local")` opts out.

**Found by** the audit of `d39d859`.

A program that a submitted script started did the same, and could not import `ray`. The script now has `UPWELL_ADDRESS=auto`, which in
a worker's child means that worker's node. A worker whose program can import `ray` passes that on by `PYTHONPATH`.

Tests: `sized_init_ignores_cluster.py` and `subprocess_of_a_job_leaves_cluster.py` in `tests/bugs`. One line of `tests/test_operating.py` required the old rule, and now
requires this one.

Cost: the size has no effect while a cluster is running.

The `upwell` command still took `auto` to mean the usual folder, so in a job on any other cluster it needed `--dir`. It connects by an address
and a key, and a worker knew only its node's socket. A node now gives its workers its address and the path of its key, and `auto` means those.

Tests: `command_in_a_job_misses_its_cluster.py`, in the same folder.

Only the script had the variable, so what a job's tasks and actors started still left the cluster. They now have it too: `subprocess_of_a_jobs_task_leaves_cluster.py`.

A child that is given a cleared environment finds its cluster as it would from a shell. That is meant: the variable is the only thing that names the job's cluster, and to remove it is how a program starts one that must not join.
