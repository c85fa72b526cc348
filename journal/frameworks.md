# What RL frameworks ask of Ray

verl did not import, and slime, OpenRLHF and NeMo RL submit jobs through Ray's client.

| Part | How |
|---|---|
| `ray.job_submission` | It runs `upwell submit` and the other commands, so there is one set of rules and errors. A shell is refused, since a job that only waited for a child could not be recovered as a script is |
| `ray.util.state` | The rows of `upwell list`, as a recorded input. A node lists at most 2,000 actors and 2,000 tasks |
| `ray.util.collective` | Ray's own module, which is plain Python over `torch.distributed` and the key-value store. It needed only the actor's ID |
| verl | `ray.experimental.state.api`, and three functions of `ray._private.state` |

**Not done.** RLinf and NeMo RL, which need [`py_executable`](environments.md), have not been tried. There is no `ray job submit` command, no `tensor_transport`, and nothing here was run on a GPU.

## What they cost

The programs of `tests/ray_libraries/test_frameworks.py`, with larger tensors and no death, on three nodes of a quiet machine with 32 cores. Each figure is the median of 30 calls in milliseconds, for three runs of an unguided build.

| Two members | 1 MB | 10 MB |
|---|---|---|
| A call that makes an `allreduce` | 53, 56, 56 | 63, 64, 75 |
| A step of verl's worker group, with that much in and out | 78, 78, 106 | 129, 159, 168 |

That is slow, and mostly not for the bytes. It was not profiled, nor run on Ray. The slowest of verl's large steps took 0.4 to 1.8 s.

## Rare differences

Probes against Ray 2.61 found these. To match them would only make Upwell refuse or warn more.

- Ray refuses, and Upwell accepts: a default actor in a group that has no CPU; `remote()` with empty parentheses; a function that has captured 120 MB.
- Ray warns, and Upwell does not: the runtime context's `job_id` property; `object_store_memory` in a bundle.
- `get_runtime_context()` connects only once it is asked something. A dead node's `DeathReason` is always 2, unexpected.

| Feature | In Upwell |
|---|---|
| Concurrency | An unknown `concurrency_group` raises `ValueError`, as does `deterministic=True` or `checkpoint="every_call"` with overlapping calls |
| Cancelling an actor's generator | If the actor is threaded or unpicklable, it runs on unless it checks `is_canceled()` |
| SIGINT | One from outside ends the worker. A task's own, or its child's, raises `KeyboardInterrupt` at once |
| `node:ADDRESS` resources | They select that machine, and are never used up |
| IDs | A node's has 8 hexadecimal digits, a job's 32, and others 48. `get_task_id()` is `None` in a task's own threads |
| What a function captures | It is pickled once for each `runtime_env`, directory, placement group and number of CPUs. A captured ref is freed with the function |
| `get_session_name` | Names the job, not the cluster |
| `JobConfig` | Takes `runtime_env`, `ray_namespace`, `metadata` and `code_search_path` |
| `Pool` | As in the standard library, a process keeps changes to its globals, and a returned exception is a value |
| `ActorPool.get_next` | After `get_next_unordered`, it gives the oldest result that is left |
| `nodes()` before `init()` | It connects instead of raising |
| `Cluster.remove_node` | Always kills the node |
