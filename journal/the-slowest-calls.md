# The main job's slowest tasks and calls

**Problem.** The main job's p99s are 7 to 10 ms, and the target is 5.

One reward in a hundred was known to wait 3.7 ms for one of its node's two free slots. So where actors hold most of a node's CPUs, a short queue of brief tasks now has up to two more (`scheduler/src/local/order.rs`).
