# A busy node keeps its core

**Problem.** [Cheaper saves](cost-of-a-save.md) left the undeclared main job at 59% of the cores, where the goal is 70%. Its steps
lost 1.9 ms each, half of that in a save.

All figures are *measured*, on the 32-core machine of [the first comparison](first-comparison.md). One run is switched between variants
four times a second, so that all meet the same neighbours, and each gets 2 to 4 s. Compare only within a table. Differences under
about 0.7 points, or 1 ms of a p99, are noise. The switches and their script, `benchmarks/lab.py`, are in `d3ac0aa` in their last form,
and the next commit removes them.

## Where the time goes

The job makes 3,200 steps a second and each needs three saves: its call's, its reward's and its result's. So each node's loop takes
8,000 turns a second, of 70 µs, and its log is writing 80% of the time. Two thirds of the loop's time are the kernel's, and a
quarter is spent waking others and being woken. A save passes through a sleeping loop three times, and a step five.

| Bounds | Utilisation | Step overhead, ms | A save, µs |
|---|---|---|---|
| As it was | 59.1% | 1.92 | 947 |
| Nothing waits for the disk (unsafe) | 66.3% | 1.02 | 321 |
| The same, each loop spinning on a core of its own, and simulators pinned | 70.8% | 0.60 | 125 |

So **70% is what this machine gives with no disk at all**. A write and its flush take 270 to 350 µs here, since both are round trips
to a virtual device, and a save waits for about two: the one under way and its own, at the slowest of three copies.

## Spinning had lost, and why

A spinning loop halves the length of a turn, since nobody has to wake it. Yet it had gained nothing. The kernel's counters showed
task workers waiting for a core three times as long. Linux takes a write to a socket as a hint that the writer will sleep, and on a
busy machine it gives up early on finding an idle core. So it put workers behind the node, which does not sleep and outranks them.

| `simulators` | Submissions a second | Task workers waiting for a core |
|---|---|---|
| Loops sleep | 6,350 | 1.6 |
| Loops spin | 6,140 | 4.8 |
| Loops spin, and yield between looks | 6,440 | 1.2, but so do 0.6 loops |
| Loops spin on cores that no worker may use | 6,600 | 1.8 |

Reserving cores would need the nodes of a machine to agree, and would change what a user's threads may use. But the hint is lost
on its way through an `epoll` descriptor. So **a client sleeps on such a relay**, and not on its socket. Then spinning gains as much
without any pinning. **A loop that works over a third of the time stays awake**, yielding between looks, unless the machine is full.

| | Main job | `simulators`, two runs | Tasks made by tasks, eight nodes |
|---|---|---|---|
| As it was | 57.6% | 6,400, 6,370 | 16,200 |
| The relay | 58.3% | | 17,400 |
| And the loop stays awake | 60.5% | | 18,500 |
| And replies are written before packets | 0.8 more, in another run | 6,650, 6,790 | 19,300 |

**The price** is CPU that was idle: the four loops take 4.0 cores, where they took 2.6. A declared job's nodes are not busy enough
to spin, and the relay took it from 83.8 to 83.5%, which is noise. None of this has been measured on machines of a few cores.

## Fewer saves

A rollout that has called its simulator will next wait for the step, so it loses nothing if its submissions are confirmed a little
later. They now wait for a save that somebody else starts, or for the result that it expects, or for 0.6 ms.

| A submission with time to spare waits | `simulators`: submissions | and saves a second | Main job | and its saves |
|---|---|---|---|---|
| Never | 6,660, 6,670 | 9,450 | 61.6% | 9,780 |
| 0.3 ms, if a save is under way | 6,670, 6,650 | 7,150 | 61.4% | 8,250 |
| 0.6 ms, if a save is under way | 6,710, 6,660 | 6,450 | 61.4% | 7,800 |
| 0.6 ms | 6,750, 6,710 | 5,270 | 61.6% | 7,180 |

So it gains little time here, but each save is four packets, and those are what a real machine's node spends its time on. The last row
was chosen, but only while another caller has submitted within 2 ms: a lone program would wait in vain. That condition was added
afterwards, and its saves were not counted.

## What did not help

| Change | Result |
|---|---|
| Two writes of the log at once (a bound: they may land out of order) | Up to 2% more steps, and none beyond noise once loops spin, for half as many writes again. Tasks made by tasks lost 3% |
| One save in flight at a time | As many steps with 41% fewer saves, but tasks made by tasks lost 29% |
| At most two | 17% fewer saves, and 2% fewer steps |
| A thread writes the log, not the loop | 1 point less |
| A reader is woken when its value's save begins, and spins | 3% fewer steps |
| An actor is woken when its last result is saved, or stays awake for 1.5 ms | No gain, for up to two cores more |
| Loops keep off the core that takes the disk's interrupts | No gain once they yield |
| Simulators pinned, with the above | 1.3 points less |
| Simulators at `SCHED_BATCH`, or at nice 15 | Never more than noise, in several runs |
| Loops at `SCHED_FIFO` | 12 points less. The kernel's threads that end writes waited nearly three times as long for a core |
| Callers spin on a fuller machine | Tasks made by tasks: no gain, for twice the callers' CPU |

## What is left

Offers and deposits cross nodes, so they take two saves and two hops: medians of 4.0 and 3.1 ms. They are 2.5% of actor calls.
Batches copy 100 kB to three disks before their save: a median of 7.5 ms, and they are 1.3% of tasks. About 1% of steps and of
rewards take over 5 ms as well. So a p99 under 5 ms needs a quicker disk too: with none, the two were 3.4 and 4.4 ms.
