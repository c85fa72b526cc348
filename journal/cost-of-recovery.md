# What exact recovery costs when nothing fails

**Problem.** [Recorded inputs](recorded-inputs.md), [fuller checkpoints](state-outside-the-instance.md), checks of every request and
[flow control](flow-control.md) all add work to the usual path. `17597a7` has none of them, and `ddce99c` has all.

Measured on an otherwise idle virtual machine of 32 cores, as the median and range of three short runs in turn. Its host was busy at
times, so only a large difference means anything. The main job is `python -m benchmarks.training --seconds 4 --seed 7`. The other rows are
from the script outside this repository that [the first comparison](first-comparison.md) uses for its smaller measurements.

| | Before | After |
|---|---|---|
| The main job, ordinary, on 75% | 56.0% (50.3–61.1) | 58.2% (50.6–60.2) |
| Declared, on 90% | 83.4% (82.3–85.1) | 83.5% (83.4–84.2) |
| Embedded, thousands a second: tasks one at a time | 9.6 (8.8–9.7) | 8.4 (6.4–8.9) |
| Tasks in a loop | 138 (134–152) | 142 (100–164) |
| Tasks in a batch | 157 (147–179) | 145 (126–161) |
| Actor calls one at a time | 10.4 (8.4–10.7) | 8.6 (7.6–8.7) |
| Actor calls in a loop | 123 (101–142) | 106 (97–114) |
| Declared nested tasks on eight nodes, millions a second | 1.61 (1.53–1.79) | 1.60 (1.52–1.73) |
| Actors started a second, on four nodes | 647 (549–697) | 558 (556–657) |
| MB for each | 5.0 (4.6–5.3) | 7.7 (7.5–7.8) |
| Broadcasts of 10 MB a second | 51 (51–57) | 52 (48–55) |

**The main job has lost nothing that this can see. Empty actor calls have lost about 15%, and it has not been won back.** On four cores
of a busy machine the loss showed again for actor calls, and not for tasks. `perf` finds no one cause. In a loop of calls, the largest
new item in the node is the check of each request, at half a per cent of the samples. One at a time, the worker spends some 10 µs more
on a call. Part of that is its look at the kernel's count of bytes read, which notices reads by way of C. That takes 3 µs when hot, of which
the system call is 1.2, so moving it to Rust would gain under 2%. Looking less often would blame a read on a later call.

**An actor's start is mostly page faults**, as a forked worker copies each page whose objects it touches. They had gone from 1,006 to 1,475
by its first reply. Of those, 221 came from asking whether each module that was imported after ours is the user's, which included all of
NumPy. The template now settles that once, and there are 1,368, and 7.0 MB for each actor. The rate's change is within the noise. Most of the
rest is the survey of the actor's code and of the process's settings, which must be made before the constructor runs.

## Trimming the worker's path did not win it back

The aim is a cost of under 10%, and **three of the four embedded rows still miss it**. Rates are too noisy to find small costs by, so
these were found by the processor time of the actor's thread (`/proc/PID/schedstat`), as the least of thirty rounds of 10,000 empty
calls, on four cores of a busy machine and without link-time optimisation. It had risen from 3.0 to 3.8 µs a call. The driver's had
hardly moved, from 1.5 to 1.6. About three quarters of the worker's rise was in Python.

Python 3.11 cannot specialise the lookup of a default on a class, or a call of what an attribute holds, and each call had several of
both. It also made a `map` over its arguments, and a new string for its method's name, which defeats the cache of methods. Without those
the worker takes about 1.15 times as long as at `17597a7`, where it took 1.25 times. No check was removed. But the rates on the idle
machine, from five runs of two seconds in turn, show no gain over the first table:

| Embedded, thousands a second | `17597a7` | After trimming | Change |
|---|---|---|---|
| Tasks one at a time | 9.8 (8.3–10.2) | 8.5 (7.8–8.9) | −13% |
| Tasks in a loop | 176 (167–197) | 160 (137–163) | −9% |
| Actor calls one at a time | 10.1 (8.5–10.3) | 8.7 (7.1–8.8) | −13% |
| Actor calls in a loop | 138 (114–145) | 113 (93–117) | −18% |

The guess that many small checks explain it all was wrong. One at a time, a round trip has grown by about 15 µs, for tasks as much as
for actors, though a task makes no look at the kernel's count and a call's checks come to under 1 µs in a loop. That cause has not been found.
The next step is to bisect on tasks one at a time, and to look at how the node and the worker are woken.

## With the new `memory` durability and the shorter round trips

Three runs of each in turn on 32 cores, as the median and range. The later commit's runs had more time stolen by the host. The main job is
`python -m benchmarks.training --seconds 6`, with `--declared --share 0.9` for the second row.

| | `17597a7` | `fdc8af7` |
|---|---|---|
| The main job, ordinary, on 75%; p99 of tasks and calls in ms | 61.3% (59.5–62.5); 7.1 and 5.7 | 58.1% (58.1–60.7); 6.9 and 6.5 |
| Declared, on 90% | 85.0% (84.2–86.3); 5.1 and 5.5 | 83.9% (83.4–84.9); 5.4 and 6.2 |
| `memory`, four nodes: tasks a second in a plain loop | 11,700 (10,700–12,000) | 7,800 (7,600–8,800) |
| `memory`, four nodes: broadcasts of 10 MB a second | 58 (57–60) | 25 (21–27) |
| `memory`, sixteen nodes: p99 of the skewed rate in ms | 3.0 (2.9–3.2) | 11 (10–48) |

In the new mode blobs and letters wait for the disks, and all of these nodes share one. A second comparison, on a quieter host, puts the loss
there. With `337cc93`, just before that mode, there were 60 broadcasts a second and a skewed p99 of 3.6 ms, against 27 and 7.3 with `1cfe678`.
The ordinary main job kept 61.4% (59.2–62.2) and 62.2% (60.1–62.3) in those runs.

## The round trip was won back elsewhere

Profiles of one task at a time showed no new item that could explain 15 µs. They did show that half of the round trip was one wake-up: the
driver and the node stay awake while waits are short and most cores are idle, but the worker slept. It now follows the same rule for its next
order. These are microseconds for a call on an idle virtual machine of eight cores, without link-time optimisation, in three runs in turn.
Each run is the best of eight spells of 0.15 s.

| Embedded | `17597a7` | Before | The worker stays awake |
|---|---|---|---|
| Tasks one at a time | 61, 53, 60 | 62, 60, 66 | **30, 33, 32** |
| Actor calls one at a time | 55, 49, 55 | 62, 55, 55 | **33, 32, 34** |
| Tasks in a loop | 5.6, 4.3, 3.9 | 5.4, 4.6, 4.2 | 5.0, 4.6, 4.8 |
| Actor calls in a loop | 5.2, 4.6, 5.4 | 6.8, 5.2, 5.8 | 7.1, 5.6, 5.6 |

On 32 idle cores, at `ea776e26` and in two runs in turn with `17597a7`, tasks one at a time went from 7,000 and 5,800 a second to 14,600 and
13,800. The loops overlapped there: 120 and 139 thousand tasks against 132 and 136, and 103 and 83 thousand calls against 99 and 97. Only the later
build had link-time optimisation, which flatters it. Declared nested tasks on eight nodes made 1.07 and 1.36 million against 1.13 and 1.30 in an
earlier pair of builds, so they have lost nothing since `17597a7`. The fifth that they seemed to lose before that was not bisected.

**The loops are not shown to have been won back**, and the workers in a loop of tasks now use twice the processor time, on cores that were idle. The
node's thread bounds both loops. Its largest new item is the check of each request, at 0.2 µs, and the rest is spread over dozens of functions.
