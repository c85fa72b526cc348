# Crowded nodes: rests, and images that go by work

## The problem

The main job puts twenty simulators on each core. With no engine its shape keeps 95% useful. `5b4d25da` kept 39% on eight one-core nodes, and 27% on 32, where a simulator also stalled for 34 s.

## Why 32 nodes are worse than eight

One run of each at `aff43536`, on a quiet virtual machine of 32 cores, under `perf`. Each node was pinned to a core, and an eighth of them froze after 50 s.

| | 32 nodes | 8 nodes, run second |
|---|---|---|
| Useful in the first 50 s, % | 18.2 | 22.4 |
| % of the cores in the first 25 s: clearing and copying new pages | 13.9 | Under 2 |
| The same, later | 7.8 | Under 2 |
| % of the cores in the first 25 s: images | 21.1 | 15.8 |
| Memory for each node, GB | 2.9 | 2.1 |
| Longest stall of a simulator that moved; of one that stayed, s | 10.2; 37.0 | 5.4; 5.0 |

- **Memory is dear the first time that it is touched.** The 32 took 92 GB that the hypervisor had yet to back, and the eight used pages that those had left. That is inferred from where the time went. So a fresh machine pays for every megabyte that a node grows by.
- **The long stalls were no recoveries.** The longest, of 48 s, came before the fault. Tasks queued for a node's one slot, on eight nodes too, where their p99 was 32 s.
- **A restore took 2.3 s for nine steps to replay,** with three or four on each survivor. So it was the fetch and the unpacking, and not the replay.

## What changed

| Change | Where |
|---|---|
| The loop rests for up to 6 ms while more than three workers wait for each core, but not during a replay, nor for 3 s after a death | `runtime/src/rests.rs` |
| An actor that waits for a core has its later images by its work, and not by the clock. The costly first delta no longer puts off the second for a minute | `image/pace.py` |
| A task is not reminded of savepoints until one could be due | `long_steps.rs` |
| A writer reads its reference in the store, and does not read the engine again | `snapshot/src/capture` |
| A restore unpacks no file that is in place, and each block of the reference once | `snapshot/src/image` |
| A capture no longer lists the process's maps three times for the sake of the store's descriptor | `image/open_files.py` |
| The buffers of a chain's first deltas are freed | `snapshot/src/output_snapshot` |
| The fork server goes ahead of replays while it forks | `_worker/__main__.py` |

## What each gained

Four clusters of eight one-core nodes ran side by side on a quiet machine, once. Workers ran ahead, appends were deferred, and tasks had [more slots](crowded-nodes.md). One node of each froze after 60 s.

| | Useful in the first minute, % | In its last 10 s | Tasks' p99, ms | Its actors are sent on after, s | Longest stall, s |
|---|---|---|---|---|---|
| All of the above | 53.9 | 60.7 | 454 | 2.1 | 7.8 |
| No rests | 45.3 | 46.5 | 2,663 | 1.9 | 6.7 |
| Rests of up to 12 ms | 53.7 | 60.8 | 459 | 2.5 | 8.5 |
| Images and reminders by the clock | 51.0 | 62.3 | 331 | 2.1 | 7.6 |
| All, on 32 nodes, of which four froze | 41.6 | 41.7 | 1,246 | 3.5 | 17.7 |

- **Rests gain 9 to 14 points,** and longer ones no more. The stall was a second longer with them, so a node now takes none just after a death. That came after this run.
- **Going by work gained 3 points in the first minute, and nothing that showed after it.** In this run the first image went by work too, which was a mistake. It costs the same whenever it is taken, and takes seconds at a twentieth of a core. So on 32 nodes some simulators had none after 65 s, and replayed 274 steps. It goes by the clock again.
- The fork server's priority was not timed by itself.

Processor time for a small actor, on a busy machine whose figures vary by a fifth:

| | Before | After |
|---|---|---|
| A sibling's first image: its writer and its thread, ms | 155 to 185 | 107 to 138 |
| The cutter's memory, MB | 15 to 20 | 8 to 12 |
| A delta, ms | 15 to 20 | 10 to 19 |

**The targets of 5 ms for a delta and 4 s for a stall are missed.** A delta has no large part left: the scan of the page tables is 1 ms, and the rest is the hooks' Python and cold caches.
A restore still takes about 130 ms, of which 40 unpack the reference and 40 map and unmap pages. A survivor also fetches a reference of 20 MB for each dead node, and copies it to its own backups.

## What was weighed, and left

| | Why not |
|---|---|
| Rests whenever the cores are never idle, as the first trial had it | One busy program beside a chain of quick calls would add 6 ms to each call |
| The machine's count of runnable threads as the sign | It is wrong for a node that is pinned, or in a container. The workers' own waits for a core are not |
| Plugging the holes in the fork server's heap | A worker copies 6 to 16 MB of it, but the holes come to 0.3. The rest is counts of references, all over the engine's modules |
| The node making a worker nicer once it has connected | The favour of a replay comes with its first order, so the worker is starved for no more than its greeting |
| The engine as an object of its own | It is half of each reference, which every survivor fetches. An image must run the engine that took it, so that object needs an owner and a life of its own. Not built |
| A larger share for an actor that changes a gigabyte | To be back in 10 s it would spend about a quarter of its time on images |
