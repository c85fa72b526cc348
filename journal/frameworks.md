# What RL frameworks ask of Ray

verl did not import, and slime, OpenRLHF and NeMo RL submit jobs through Ray's client.

| Part | How |
|---|---|
| `ray.job_submission` | It runs `upwell submit` and the other commands, so there is one set of rules and errors. A shell is refused, since a job that only waited for a child could not be recovered as a script is |
| `ray.util.state` | The rows of `upwell list`, as a recorded input. A node lists at most 2,000 actors and 2,000 tasks |
| `ray.util.collective` | Ray's own module, which is plain Python over `torch.distributed` and the key-value store. It needed only the actor's ID |
| verl | `ray.experimental.state.api`, and three functions of `ray._private.state` |

**Not done.** `runtime_env`'s `py_executable`, `pip` and `uv` are still refused, so RLinf and NeMo RL do not start. They need a node to start a worker with another Python. There is no `ray job submit` command, no `tensor_transport`, and nothing here was run on a GPU.

## Rare differences

Probes against Ray 2.61 found these. None has been matched.

- Ray refuses, and Upwell accepts: a default actor in a group that has no CPU; `remote()` with empty parentheses; a function that has captured 120 MB.
- Ray warns, and Upwell does not: the runtime context's `job_id` property; `object_store_memory` in a bundle.
- Missing: `RayTaskError.make_dual_exception_instance`; `empty` on a `Queue`'s actor; `RAY_JOB_ID` in workers; `DeathReason` in `nodes()`. `get_runtime_context()` alone does not connect.
- With `num_gpus`, Ray picks from a `CUDA_VISIBLE_DEVICES` that is given in `env_vars`. Upwell ignores it.
