# Bugs that gave a wrong answer or a hang

Each with what found it, and the test that now guards against it.

## A task waited for ever beside idle cores

A job that had moved twice stayed where it was, so that stale load reports could not start a storm. If it ended up
behind tasks that were waiting for it, it never ran, although another node was idle. Such a job now moves again once it
has waited 200 ms. Found by `test_work_overflows_to_every_core` on its first run against a real cluster, where it comes
just after a burst of short tasks: it hung in 4 runs of 4.

## Reading an ID from another cluster never returned

Only an ID's owner can say that it has expired, and the letter that asks waits for the owner's shard to have a primary.
`ObjectRef.from_hex` now refuses an ID whose node the cluster has never had. Found by reading the code. Guarded by
`test_an_id_of_a_node_that_never_existed_is_refused`.

## A replay forked at an argument whose class was defined in the task

cloudpickle gives such a class a random ID, so the replay's submission looked new: an actor's call was applied twice, or
declared code was wrongly called nondeterministic. See [code-fingerprints](code-fingerprints.md). Found by reading the
code. Guarded by `test_a_rerun_task_knows_the_classes_that_it_defined_before`. For the same reason a lost result of such a
class could not be recomputed: `test_a_lost_result_is_recomputed_even_if_its_class_was_defined_in_the_task`.

## A task's subprocess could not write to its standard output

The script read an embedded node's address from a pipe and then closed it, and workers had inherited that pipe as their
standard output. The script now relays it. Found by reading the code. Guarded by
`test_what_c_code_and_subprocesses_write_reaches_the_script`.
