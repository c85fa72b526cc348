# One base image for all siblings on a node

**Problem.** A first image was 7 to 11 MB, and 9 more once it carried the engine. Twenty simulators on a node are forks of one template that have imported the same modules, so nearly all of that was
stored twenty times, on three disks. Each also paid for a trial restore.

**Choice.** The node names one *reference* for each template, program and class (`checkpoints/references.rs`). It is the base of whichever sibling was first, and an ordinary object, which the others'
checkpoints hold. So it outlives its actor and its node, and the node's list is only a directory that may be forgotten. A sibling's image leaves out the pages that the reference has anywhere, and for the
rest has only the words that differ from the reference's page at the same address (`snapshot/src/image/words.rs`). Counts of references differ on nearly every page, so sharing whole pages is not enough.
No program is given another's memory.

Five siblings after 100 calls each, before images carried the engine. One run, beside the same run of `889bb94`. The cost is the pause, the writer's processor time and any trial.

| | Before: kB | Cost, ms | Now, the first: kB | Cost, ms | Each other: kB | Cost, ms |
|---|---|---|---|---|---|---|
| Counter | 6,797 | 235 to 302 | 7,069 | 219 | 33 to 56 | 74 to 95 |
| CartPole | 7,510 | 252 to 325 | 7,915 | 273 | 67 to 497 | 105 to 157 |
| The main job's simulator | 11,121 | 243 to 271 | 8,245 | 230 | 1,113 to 1,193 | 119 to 143 |

- **`malloc_trim` before a whole image** is what took the first simulator from 11.1 to 8.2 MB. Its state is 1 MB of random bytes, so 1.15 is near the limit.
- **A trial is made only when the image needs something new** of a machine, and a sibling counts the reference's trial as its own. That is about 70 ms of each cost above.
- **The writer is given the reference after the fork,** through a socket. To fetch it first would have put a request into the history of the step that was interrupted, and a view of it into the image.
  To rewrite a whole image afterwards would have compressed everything for nothing.
- **Siblings come of age together.** Without more, each would have found no reference and made its own. They now wait for the one that is being made: up to 20 s ([two minutes](full-size-runs.md#where-a-restores-time-goes) if they have not forked), or 2 s if an output waits for them. We first chose 0.2 s for that, which is less than an image takes, so nobody ever shared.
- **A chain's base is no object,** so the first one is put, and the chain refers to it. Its later bases are differences from it too.

**What is left.** A counter's later images are about 1.1 MB, since they have whole pages, where a new base against the reference would be 0.05 and take a quarter longer. For the simulator the two are the
same size, so nothing was changed. An actor with locked files has no reference, since the process waits for its writer. Two nodes' templates have different addresses, so each node has its own.
A worker keeps the reference of its last chain, so that its next task need not make one. That object stays until the worker ends or needs another.
