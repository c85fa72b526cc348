# O14: `init(num_cpus=2)` passed over the running cluster without a word

A size was taken for a wish to have a private node. Now one rule finds the cluster, and only `init("local")` opts out.

Test: `tests/bugs/commands/sized_init_ignores_cluster.py`. One line of `tests/test_operating.py` required the old rule, and now
requires this one.

Cost: the size has no effect while a cluster is running.
