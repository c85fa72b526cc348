# Starting on other people's clusters

**Who founds, on Kubernetes.** The usual rule is that pod 0 founds if it finds no peer. But a pod 0 that has lost its volume
while the others are down or cut off finds none either, and would start an empty cluster under the same key and name. A Job
that founds may run twice, and is made again by the next `kubectl apply`. A marker in the API server needs permissions and a
client. None of these was built. An operator founds, with one `kubectl exec`, and a pod with an empty volume waits for that or
for any other node. It does not wait for a node with a *view*, since after a power cut there is none until every voter,
the empty one too, has started.

**How Slurm's machines meet.** Through a file in the shared home folder. Slurm's PMI could carry the address, but needs a flag
on `srun` and differs between sites, and the key must reach a login machine anyway. The file is also how the other machines
learn that the script has ended.

**Who hears SIGTERM.** Slurm 22.05 sends it to every process of a step, and again when the grace ends. A node would drain
at the first and stop at the second, and its workers would die at once, each using up a retry. So the node starts with the
signal blocked and the launcher tells it once. Workers unblock it with an empty handler, or `terminate()` would not end their
own children. A worker whose children die of the signal [dies with them](bugs/O140-preemption-kills-children.md).

**A wrong guess.** We read the job's memory from `SLURM_MEM_PER_NODE`. The first test under a real Slurm showed a node
offering the machine's 126 GiB in a job of 1,500 MiB: a bare `srun` does not set it. The launcher now asks `scontrol`.

**A wheel for each Python.** Values are lent to Python through the buffer protocol, which is in the stable ABI only from
3.11, so one wheel could not serve 3.10. We did not measure what that ABI would cost the hot path, and so did not adopt it. Four
wheels of 5 MB took 3.4 minutes to build and try, on twelve busy cores. Zig links them, for glibc 2.28, which needs no container.

`make test-deployment` runs these commands, a preemption and a kill under Debian's Slurm 22.05, with five hosts in network
namespaces. It has not been tried with NFS, GPUs, Slurm's cgroup plugins or the loss of a whole machine.

## What was tested of Kubernetes

`make test-deployment` checks the manifests against the API's schemas, and then runs their command, variables and probes on four hosts in network namespaces. An actor keeps its state through a rolling restart, and through all four being killed and returning at other addresses. The image has been built once, with Buildah.

Not run: Docker, an API server, a kubelet, cluster DNS, real volumes, `kustomize`, and cgroups of version 2.

## Slurm's signals and failures

Prefer USR1 or USR2, which their child processes ignore too. Work whose children another signal ends is recovered, as is all work after ABRT.
Do not send a fault's signal, such as SEGV, or those numbered 37 to 42, 63 and 64, which are Upwell's own.

If the script's machine dies: The other nodes cannot tell that from a job
that is suspended, so they stay until Slurm ends them: with `--no-kill`, use `scancel`. A job that is killed
outright leaves its folders in the scratch space, and two small files in `~/.upwell`.

Work on a lent machine that has not moved in time is recovered as after a crash. So is, at once,
a task or an actor that has running child processes, since Slurm's SIGTERM ends those.
