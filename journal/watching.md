# Watching without an event for every task

**Problem.** A run of 1.5 million tasks a second cannot report each one anywhere, and much of it never reaches a node one
task at a time: a declared parent keeps its children, and steps its actor by a hotline.

**Options for gathering.** Only the last was built.

- *Nodes push summaries to a collector.* It costs something when nobody is looking, an idle cluster is no longer idle, and
  the collector is one more role to move when a machine dies.
- *A query spreads down a tree of nodes.* Every figure is fresh, but it is a new protocol in the core, with timeouts, in
  which one frozen node hides a branch just when someone wants to see it.
- *The watcher asks, 64 nodes a second, in turn.* Counters only rise, so a node that is asked rarely still gives an exact
  average. The core gains one method that takes `&self`. The price is that with 2,000 nodes a figure may be 35 s old.

Measured: 2 to 5 ms of each node's processor time a second, on a machine with a load of about 30
(`python -m benchmarks.watching`). The cost of the counters themselves is too small to see in that noise, and has not been measured.

**Utilisation** is workers' processor clocks, read only when asked. Adding up the times that steps took would count a parent
for as long as it is blocked.

**Overhead** is what one process can time with one clock, which leaves out queues and saves. In one run of the declared
training job on an overloaded machine it showed a p99 of 6 ms at a moment after the fault, when the job's own figure for the
simulators that the fault spared was 20 ms. So the page says what it measures, and draws saves beside it.

**Wrong guesses.**

- Restarts were first counted on moves marked as rescues. An actor that has lost its machine is placed by a global scheduler,
  and moves as overflow, so a test with a real kill counted none. They are now counted when a shard resumes.
- The timeline first had the newest event on top. In the first screenshot a death's own recoveries had pushed it out of sight.
  Events are now grouped in episodes, each under its cause.

With 50,000 tasks queued, being watched cost each of three nodes 2 to 5 ms of processor time a second, and the watcher
10 ms (`python -m benchmarks.watching`, one run on a busy machine, at about `4487148b`). The counting that goes on unwatched has not been measured.
