# N861: a new actor never answered, once, among 240 nodes

**Found by** `fifty_deaths_jam_the_leader.py`, on a heavily loaded machine. One simulator gave no reply in the whole run, though its first call was sent 17 s before any fault.

It came again at a load of over 100 on 32 cores. That driver was warned that the node "cannot start" a worker, since none that it had asked for had come.

**The likely cause.** A node starts its workers' Python ten steps nicer than itself, so other programs on the same cores can starve it. In a smaller trial on two crowded cores, that Python got 0.8 s of processor time in 25 s.

**What made it common.** The program passed at `5b4d25da`, and failed three times of three from `de3f7028` on. Its nodes keep their folders in `tmpfs`, and the fix for M1 had each read five of the kernel's files 14 times a second.
An idle node among 60 took 6.8 ms of each second, against 3.1 at `9dd278cd`. With 240 on five cores, that left next to nothing for a nicer process.

**Fix.** A reading of memory stands until half of what was free could be gone. And the fork server starts as nice as its node: each worker makes itself nicer.

**Test.** That program, with no excuse. Running workers still give way to other programs of their session, by design.

**It came again** in CI: a node had no worker for 45 s, and a simulator stalled for 34. Every node started a fork server, the 231 with `--storage-only` too, and those no longer gave way to anything.
A minute after the start, on a busy machine, 173 were still importing, and took all of the five cores. A node with no resources now starts its fork server only if it is asked for a worker.
