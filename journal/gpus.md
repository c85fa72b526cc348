# Giving out GPUs

**Problem.** CUDA reads `CUDA_VISIBLE_DEVICES` once in a process, at its first use, and keeps memory on the device until
the process ends. Our workers are reused, and several blocked tasks may share one.

**Options.** Remember which devices each worker has seen, and reuse it for the same ones: but even a task without GPUs
may start CUDA, by asking whether there is one, and an idle worker would keep memory that the next job was promised. Or
give every job with GPUs a process that has run nothing, and end the process with the job.

**Choice.** The second. A fork from the warm template is cheap beside starting CUDA. The local scheduler picks the
devices: a fraction goes to the fullest device that has room, and is never pieced together from two. A job without GPUs
keeps the node's own setting.

**What is left.** Global schedulers see only a node's sum, so they may send a fraction to a node where no one device has
room for it, and it waits there. The nodes of one `upwell up` each number their GPUs from 0.

## On a real device

0.2.0 ran eleven programs on one H200, which three nodes shared. All were right with no death, and nine through a node's. A task that sums in any order had a differing call, which now [raises](raising-on-divergence.md).
A JAX learner was restored from its pickle, and its first call never left XLA's `backend_compile_and_load`, three times of three. On a CPU it was right, and the cause is unknown (K3900). None of this has been repeated since, for want of a GPU.

Calls that changed nothing averaged 78 to 117 ms there, whatever the weights. The same programs show that on a CPU, and most of it was [three stalls of a second](backpressure.md#holding-a-caller-to-the-pace-of-its-work) among a new actor's first calls, which are gone.
The pickle with each reply remains: on a crowded machine's CPU, a median call took 9 to 13 ms with 64 numbers and 30 to 47 ms with 4 MB, against 3 to 9 ms without it.

**Snapshots in place of pickles** were tried there, by NVIDIA's `cuCheckpointProcess` calls on a PyTorch learner. They work, but emptying the device takes 0.45 to 0.58 s and refilling it 0.26 to 0.32 s, which each reply would pay.
Occasional snapshots and a replay would bring back G14. So K4, K3 and G14 stay open.
