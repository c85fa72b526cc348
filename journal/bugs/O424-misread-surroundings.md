# O424: a node or a script misread what it had been given

**Found by** comparing the code with the manuals of Slurm, CUDA and Ray.

| What happened | Now |
|---|---|
| Inside `sbatch`, `srun --exclusive` means one core for each task, so the documented line got one of eight | A step that asks for no number takes the job's cores. Where a site enforces a step's share it cannot, and says what to change. Slurm refuses `--whole` beside `--exclusive`, so no one line is right everywhere |
| `--mem-per-gpu` was ignored, and the node offered the machine's memory | It is read |
| `CUDA_VISIBLE_DEVICES=NoDevFiles` gave one GPU | Only numbers and IDs count, as for CUDA |
| With only `RAY_ADDRESS` set, a script got a private node in silence | It names the cluster |
| A rolling update on Kubernetes discarded the spare libraries that images need | `/var/tmp` is on the pod's volume. That has not been run under a kubelet |

**Not taken.** The launcher could start a second step with `--overlap --whole`. But Slurm's warning of a preemption would reach that `srun` too, which answers by killing its step. That was reasoned, and not run.

**Tests.** `deployment/slurm_ignores_memory_per_gpu.py`, `ray_address_gives_a_private_node.py`, and `test_it_works_inside_a_batch_job`.
