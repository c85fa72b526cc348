# Giving out GPUs

**Problem.** CUDA reads `CUDA_VISIBLE_DEVICES` once in a process, at its first use, and keeps memory on the device until
the process ends. Our workers are reused, and several blocked tasks may share one.

**Options.** Remember which devices each worker has seen, and reuse it for the same ones: but even a task without GPUs
may start CUDA, by asking whether there is one, and an idle worker would keep memory that the next job was promised. Or
give every job with GPUs a process that has run nothing, and end the process with the job.

**Choice.** The second. A fork from the warm template is cheap beside starting CUDA. The local scheduler picks the
devices: a fraction goes to the fullest device that has room, and is never pieced together from two. A job without GPUs
keeps the node's own setting. None of this has been run on a real GPU.

**What is left.** Global schedulers see only a node's sum, so they may send a fraction to a node where no one device has
room for it, and it waits there. The nodes of one `upwell up` each number their GPUs from 0.
