# A machine that shuts down is a lost machine

**The problem.** `poweroff`, a cloud's stop and the end of a Slurm allocation signal every process, in no order. A node that outlived its workers by a moment saved what the signal had done to them: a crash ([S7004](bugs/S7004-shutdown-of-a-machine-counts-as-a-crash.md), [O7057](bugs/O7057-slurm-end-counts-as-a-crash.md)), a child's failure ([O7055](bugs/O7055-slurm-end-is-saved-as-a-commands-failure.md)), or a handler's exit ([O7056](bugs/O7056-slurm-end-ends-a-script-with-a-handler.md)). To pull the plug was safer.

| Option | Outcome |
|---|---|
| Workers ignore SIGTERM | Not built. Their children still die, and `kill PID` would stop working |
| The node forgives the deaths that follow its own signal | Not enough. The node may be the last to hear |
| **Whoever sees a sign waits a second for the node to be signalled too** | Chosen |

A *sign* is a stranger's signal to one of a worker's handlers, or a child's end by SIGTERM or SIGHUP that the worker did not cause. A worker that has seen one sends nothing for a second. The node holds back a worker's death by those signals as long.
If the node is signalled meanwhile, it says so in the memory that it shares with its workers. They die as they would with their machine, and nothing is charged. If not, all goes on as it would have. `link::shutdown` has what both sides share.

**Cost.** A second's delay after a signal that was meant for one process alone.

**Left.** A child whose own handler exits with 0 or 1 gives no sign, so its parent may report that, if it is itself signalled later. To take every failed child for a sign would add a second to each failed command. A worker that gets SIGKILL ahead of its node still counts as a crash.
