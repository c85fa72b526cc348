# O7: `upwell stop JOB` left the job's work running

It cancelled down the tree of calls, politely. That passed no task that had ended, stopped no running method, and could be caught.

**Found by** the audit of `d39d859`.

The command now asks every node for the tasks and actors of the job's driver, ends them by force, and repeats until three rounds
find none. Detached actors stay. A node that ends a worker's actor or unfinished task also kills the descendants in its process
group.

At first it did not see the far end of a long queue, which is kept encoded. It did nothing once the script had ended, and it
ended too much ([O15](O15-stop-ends-service.md)).

Tests: `stop_leaves_work_running.py`, `stop_misses_long_queue.py` and `stop_ignores_job_whose_script_ended.py` in `tests/bugs`.

Protocol: `Query::driver`. An actor's subprocesses now end with it, unless they have a group of their own. A round ends at most
2,000 tasks in each shard, and after 300 rounds the command says that work may be left.

A subprocess whose parent has gone, as after `sh -c 'server &'`, is no longer a descendant. So a job's workers have a mark, which all that they
start inherits: a number in their limit on file locks, which Linux has long ignored. `stop` ends by sending a task to every node, which kills
what has the mark and is no worker (`_marks.py`). The mark travels with the job's code, and a detached actor's has none.

Tests: `stop_leaves_orphan_running.py`, `stop_leaves_orphan_of_a_task.py` and `stop_leaves_programs_of_an_ended_job.py`.

Cost: `stop` starts a worker on every node. A job's tasks share no worker with those of its detached actors.

The mark was at first a variable, which a forked child does not show and `env={}` drops. A process group for each script was begun and
dropped, since the one group of all workers is what lets a node end their leftovers when it exits.
