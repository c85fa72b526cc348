# C1708: a driver's forked child could not use the refs that it inherited

**Found by** the tester of the clients.

**How it showed.** `Process(target=produce, args=(queue,))` raised `ValueError` in the child.

**Cause.** A session refused every ref of another.

**Fix.** A fork that joins the same cluster accepts those of its ancestors, and holds each from its first use until the session ends.

**Test.** `tests/bugs/clients/forked_child_uses_inherited_refs.py`.

## Later cases

| What failed | Fix | Test in `tests/bugs/clients` |
|---|---|---|
| A `Process`'s arguments expired, since it drops them as it starts | A driver holds the refs among them until the child has ended (`_driver/fork_arguments.py`). It searches up to 20,000 objects at each start. At first it walked a whole corpus (`fork_searches_a_whole_corpus.py`) | `forks_arguments_expire_under_it.py` |
| A worker's fork was refused, since a replay would repeat its calls | It is accepted, and its parent takes a savepoint once it has ended. That is in reserve while the `Process` keeps its pipes, so a replay turns to it. One that used `get_actor` had always been accepted, and repeated its calls | `submitted_scripts_fork_cannot_use_its_queue.py`, `finished_childs_call_is_made_twice.py` |
| An inherited generator used the parent's session | It uses the child's | `fork_cannot_read_a_generator.py` |
| A spawned child could not unpickle a ref until it had connected | That counts as its first use, and it has its parent's settings ahead of its arguments | `spawned_childs_enum_differs_in_workers.py` |

## Still open

A ref that a fork has only from a global expires if its parent drops it before the child's first use (`forks_global_expires_under_it.py`). To hold every ref for every fork would let a pool's idle processes keep each actor, with its GPUs, that their parent drops. That was not tried.

A worker's child is a driver of its own, with no history. If its parent dies while it runs, it is started again and repeats its calls (`childs_call_is_made_twice.py`). In one trial an earlier child of that task then did too. No fix has been tried.
