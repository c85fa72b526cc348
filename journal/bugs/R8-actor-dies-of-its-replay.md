# R8: an actor died for good when its replay differed

After one node's death every call raised `ActorDiedError`, and the acknowledged state was gone.

| The actor had | Fix | Test, in `tests/bugs/reruns` |
|---|---|---|
| Replied with its CPU time, or sent its PID from a coroutine | Both are recorded: [R2](R2-calls-applied-twice.md), [R3](R3-result-of-another-call.md) | `actor_reporting_cpu_time_dies.py`, `async_actor_reporting_pid_dies.py` |
| Popped a set of objects | They are hashed by a recorded number. Before Python 3.12 `None` is given the constant hash that it has since, and the template makes its tables again | `actor_with_set_of_objects_dies.py` |
| Walked a set of bound methods, functions or classes | They are numbered too, unless the worker had them before the program. A method whose owner has a hash of its own, or none, still goes by its address | `actor_with_set_of_callbacks_dies.py` |
| Recorded 256 MB of turns since it was last at rest | The record has no limit | `async_actor_outgrows_its_record.py` |
| Inserted into SQLite | A checkpoint goes with the reply, at any size | `actor_with_sqlite_dies.py` |
| Fetched from a server that had since stopped | The replay makes no connection: [F1](F1-changes-made-again.md) | `actor_dies_if_server_has_gone.py` |
| Read a helper's pipe | The helper is started again and sent the same, and the replay is given the first answers | `actor_reading_pipe_dies.py` |

**Cost.** The record of an actor that never rests grows without end, and so does its recovery. It is warned that it cannot be checkpointed. Not measured.

**Found later.** `actor_with_set_of_callbacks_dies.py` failed in 12 runs of 36. The worker's older functions are known by their addresses, and one that was freed left its address to a
newer one, which was then not numbered. The older ones are now kept alive, and it passed 48 runs of 48.

## Still open

An actor whose reply rests on something unrecorded, such as a C library's entropy or a read inside `unrecorded`, still dies for good when it is replayed
(`actor_replying_with_native_entropy_dies.py`). `checkpoint="every_call"` avoids it. So does one whose reply has an object's default `repr`. What Python can see is now recorded or excused: [R20](R20-actor-reports-on-its-process.md).

To checkpoint with its reply each call that enters `unrecorded` was tried. The actor came back, at 80 ms a call on a crowded machine. It was left out, since the image would put on every disk the very secret
that `unrecorded` is there to keep off them. And a draw by C shows nothing that could set it off.
