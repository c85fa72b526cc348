# A stepped actor keeps its core, and its caller is woken there

**Problem.** In the main job a simulator waited about 1,000 µs a step for a core, while a quarter of the machine stood idle.
A step's mean overhead was 2.3 ms, and the target allows 0.49.

## One step's timeline

Four nodes on a quiet machine of 32 cores, from the kernel's tracepoints and six marks in the job. Each cell is the median and the mean, in µs, of about 1,400 steps.

| | As it was | Simulator pinned, its rollout beside it | And all else on the other eight cores |
|---|---|---|---|
| The simulator's way out, until it writes | 111, 127 | 106, 113 | 106, 110 |
| Through the node, until the rollout has read | 226, 396 | 195, 252 | 188, 249 |
| `get` returns | 36, 82 | 26, 36 | 25, 32 |
| The job's append | 252, 362 | 209, 239 | 206, 211 |
| `remote()`, until it writes | 71, 104 | 62, 67 | 62, 66 |
| Through the node, until the simulator has read | 232, 463 | 196, 295 | 182, 280 |
| The simulator's way in, with orders for checkpoints | 64, 146 | 61, 406 | 61, 168 |
| Within the step, beyond its work | 106, **822** | 162, 311 | 136, 196 |
| Of that, behind another simulator; behind a task | **399**; 182 | 0; 109 | 0; 47 |

So the largest loss was one simulator behind another. Linux stops looking for an idle core at about 85% load, and a simulator that is woken while its
last core runs somebody's rollout goes to its waker's. A core that it then shares with another simulator stays so until the next tick.

The rest is processor time, and that is mostly cache misses. A chain of 300 dependent loads took 4 ns each when it was warm. After 6 ms of a spin that touches
no memory it took 120 to 130, or 40 to 60 with huge pages. On a crowded host it took 600. So a step costs what it touches, and hardly what it executes.

## The bounds

The placements were first made from inside the job. They took turns every 0.6 s, in two runs of 22 s. Utilisation is worked out from the mean step.

| | Useful, % | p99 of tasks, ms | p99 of calls, ms |
|---|---|---|---|
| As it was | 55.9; 57.0 | 7.0; 9.5 | 13.0; 11.7 |
| Simulators pinned | 58.2; 59.4 | 9.5; 8.4 | 9.5; 10.6 |
| That, and all else off their cores | 57.8; 58.7 | 19.7; 41.4 | 9.9; 12.7 |
| That, and simulators stay awake for 3 ms | 55.2; 58.1 | 27.4; 22.3 | 16.1; 11.0 |
| **Simulators pinned, each rollout beside its own** | **62.2; 61.7** | 5.9; 8.3 | 6.8; 8.8 |
| That, and other workers off those cores | 61.9; 61.1 | 11.0; 19.9 | 7.9; 11.3 |
| That, and the nodes too | 62.5; 63.1 | 11.6; 11.0 | 8.8; 7.6 |
| That, and each loop pinned | 63.8; 63.8 | 21.7; 35.8 | 6.4; 6.5 |
| The rollout is moved off that core as soon as it has submitted | 61.1; 61.9 | 33.7; 39.9 | 12.8; 13.0 |

A third run, in which the machine's cores waited 27 s for their host, had 54.5, 54.7 and 59.4 in the first two rows and the bold one.
The eight other cores were too few for all the other work, so keeping that off the simulators' cores cost the tasks' tail more than it gained.

## The mechanism

- **The node chooses** (`runtime/src/sessions/core_claims.rs`). It gives a core to an actor that computes on one thread for most of its time, in calls of 1 to 30 ms that do not queue, while half of the machine is busy.
  The nodes of a machine keep clear of one another by the names of abstract sockets, which a death gives up. An actor that still waits much for its core loses it for 5 s, since a neighbour in another container may have chosen the same.
- **Workers pin themselves** (`client/src/worker/affinity.rs`), by a table in the shared memory. A caller follows an actor from its second call in a row, if it waits for each within 0.6 ms of making it. A pin that is not used lapses within half a second.
- **The program cannot tell.** The net ends the pin ahead of `clone`, `exec`, `sched_getaffinity` and `sched_setaffinity`, and the next wait makes it again. A worker with no net is never pinned. Only `/proc`, or another process, can see it.

Pinning a thread only while it sleeps would need no net. But it costs two system calls a step, and leaves the simulator free to be moved while its rollout runs.

## Wrong guesses

- Keeping other work off the simulators' cores was to be the gain. It was the simulators that took each other's.
- Moving the rollout away once it has submitted was to spare the simulator 100 µs. The move queues behind whatever is on the other core, for 0.7 ms at the median, and the step's reward waits as long.
