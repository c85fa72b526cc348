# The node's processor time for a step

**Problem.** With workers running ahead and [appends deferred](node-appends.md), the main job kept 54% useful. Its target allows the nodes' loops 250 µs for a step and its reward.

**Outcome.** They take 630, and nothing here has lowered that. No one cost stands out, and the workers' share is three times as large.

Four nodes on a quiet machine of 32 cores, from `/proc/PID/task/*/schedstat` over 5 s. Each is the median of three runs, for one step and its reward.

| | Running, µs | Waiting for a core, µs | Times scheduled |
|---|---|---|---|
| The nodes' loops | 629 | 143 | 4.0 |
| Their other threads, mostly for blobs | 218 | 115 | 1.3 |
| All other processes but the simulators | 1,871 | 1,788 | 9.8 |
| Simulators, with 6,000 of work | 6,482 | 1,090 | 2.8 |

## Where a loop's time goes

From `perf` on a busy machine, in percent of the node's process, so only the proportions mean anything.

| | |
|---|---|
| Polling every part after each turn, and finding the next deadline | 22 |
| Serving requests | 6 |
| Writing to peers and reading from them, with TLS | 9 |
| Waiting in `epoll`, with the switch | 8 |
| Reading from sessions and writing to them | 4 |
| Starting the log's writes | 3 |
| Encoding watermarks | 0.8 |

## What was tried

| | The loops, µs | Useful, % |
|---|---|---|
| As it is | 629 | 54.3 (51.5 to 54.7) |
| Loops never spin | 645 | 54.0 (52.6 to 54.4) |
| That, and two of a step's writes ride on others | 588 | 54.5 (52.0 to 55.0) |

On a full machine the loops hardly spin in any case. And about eight writes to the node wake it only four times, so sparing two saves about 50 µs.

## What was not built

- **Pushing small results** would spare two more writes, the two `get`s. By the row above that is worth about as little.
- **One watermark a turn** could save under 1% of the node's time.
- **The hand-off from worker to worker** has holes that were not closed: who may send to a worker's socket, and a wrong hint that shows on stderr.

The next step is to poll only the parts that a turn's inputs have touched. In the worker, a deferred append is still about 110 calls in Python and 42 µs, on a step's critical path, and could be one native call.
