# O7: `upwell stop JOB` left the job's work running

It cancelled down the tree of calls, politely. That passed no task that had ended, stopped no running method, and could be caught.

The command now asks every node for the tasks and actors of the job's driver, ends them by force, and repeats until three rounds
find none. Detached actors stay. A node that ends a worker's actor or unfinished task also kills the descendants in its process
group.

Test: `tests/bugs/commands/stop_leaves_work_running.py`.

Protocol: `Query::driver` and `Vitals::is_detached`. An actor's subprocesses now end with it, unless they have a group of their
own. The log has no mark that a program has ended, so a task that is shelved far back in another program's long queue can be
missed, and so can a subprocess whose parent has gone.
