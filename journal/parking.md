# A run that outlives its allocation

**The problem.** `upwell slurm` removed its nodes' data with the allocation, so a time limit ended a run that no dead machine could.

| Where the data is | Why not |
|---|---|
| On each machine's disk, copied to the shared folder at a signal | Slurm gives 30 s by default, and nothing at all when a machine fails. Gigabytes would not be copied in time, and the run would go back to its last copy, though its files had gone on |
| One node in the shared folder that keeps a copy of everything, as with spot machines | Every save would still wait for that folder, and for one machine's link |
| **Every node's folder in the shared folder** | Chosen. To park is then `upwell down`, and to resume is `upwell up` at other addresses, both of which recovery already covers |

Only the last was built. It has not been run on NFS or Lustre, where a sync may take several times as long as on a local disk. All three copies go to the one file system.

**Another number of machines.** Every folder is started again, since a missing one would leave the cluster waiting for a person. Those beyond the number of machines share them, with no cores, and are drained one by one while the job runs. A folder is removed only after `upwell drain` has succeeded.
There are always three nodes, so the number of copies that the cluster was founded with suits any later size.

**Other addresses.** At first every node dialled the first one. But if that had died before the rest, it had lost its vote, and the voters never heard of each other: one run of two under a real Slurm hung so.
Now each node says where it will listen (`upwell node --gather`), and none starts until it has been told of all.

**The time limit.** Slurm requeues a preempted job by itself, but not one whose time is up, and by then that cannot be told from `scancel`. So the first machine asks how long is left, and calls `scontrol requeue` 30 s ahead.

**The end.** The data goes only after a success, once [no work is left and the output is synced](bugs/O7058-slurm-resume-drops-a-jobs-last-tasks.md). Busy actors get two minutes. The cluster's default of an hour would keep the allocation for a simulator that loops, and since each requeue begins that time again, a shorter time limit would be met for ever.

**What was run.** `tests/deployment/test_slurm.py` takes `examples/ppo` through six ends under a real Slurm, each time with a new `TMPDIR`: a preemption with and without a grace time, USR1, the time limit, `scancel`, and SIGKILL. `tests/test_parking.py` takes a job through allocations of 2, 5, 1 and 4 machines, which end by SIGTERM and SIGKILL. It also takes `examples/ppo` through a dead node, a lost machine, a preemption onto fewer machines, and bugs planted in the learner and in the script, and finds each fragment learnt once and each point logged once. That has passed once from a wheel too, outside the checkout.
Two runs of eight allocations each, of 1 to 6 machines, were also killed at random as they started or just as a spare node had drained, and both were exact.
`tests/deployment/test_slurm.py` has Slurm 22.05 preempt a job onto other hosts, which then meets its time limit.
The PPO run was also made by hand under that Slurm, from a wheel: a host's processes were killed, `sbatch --requeue` moved it from three hosts to the two others, and both bugs were mended. It was exact, and its score rose from 9 to 1,000.

**What it costs.** In one run each on a crowded machine's local disk, three nodes with 10 MB of actors' state were parked in 0.6 s and made progress 7.4 s after the next start, for 5.1 s of CPU time. With 100 MB that was 0.6, 7.1 and 7.1 s. Their folders held 45 and 677 MB.
