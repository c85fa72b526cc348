# Climbing to full size with images

**Problem.** The only run on 2,000 nodes lost its leader to a jam of connections, before images were the default. Nothing has been run on more than 128 nodes since.
No run on real machines has had the leader among its dead.

**The questions, each for the smallest cluster that can answer it.** One machine holds 240 idle nodes, but only 32 with their simulators, and they share one disk and no link.

| Machines | Question |
|---|---|
| 16 | Does the collector keep up where eight nodes share a lock, a link and eight busy cores? Does the job go on when the leader dies, and the drivers' node with it? |
| 16 | Why does one moved rollout in five replay at half a second a step? On one machine, which cannot delay packets, none does |
| 64 | Do eleven sections start, share their weights and recover as three do? |
| 64 | The first run there had two faults of ours. Without them, is the start free of long turns and false alarms? |
| 250 | Do fifty deaths at once still jam the leader? Is every answer right? |

Every figure is of one run, each on other machines. [The results](full-size-runs.md) have an entry of their own.

## What each run found

| Machines | Fault | Cure | Afterwards |
|---|---|---|---|
| 1 | [The collector recorded its whole log at each visit](bugs/M860-lock-holder-among-a-crowd.md) | Only what is read of a long log is recorded | No timing was late. 319 simulators of 320 had a checkpoint, where 288 to 304 had |
| 16 | One moved rollout in five replayed at half a second a step, for up to 53 s | Backpressure ignores a replay | After the first deaths the longest stall of a moved simulator was 12 s |
| 64 | A look at the write lease, of 16 bytes, passed for a native read. Every simulator waited for an image at its eighth step, for 51 s at the median | That read is counted as the engine's | Utilisation went from 15 to 26%, together with the next |
| 64 | For its first image each actor had every global scheduler asked what was free, and then asked three random machines | It reads the members from the view, and a node's actors ask the same three | Long turns in the first 30 s went from 1,594 to 158, together with the last. This fault was found by reading |
| 16 | The engine's looks at `/proc` passed for native reads too, in one simulator of forty | Bytes are counted only where there is no net | Not measured on real machines |
| 250 | [One section's constructor stood still](bugs/N970-constructor-stands-still.md), and the faults struck before the driver had begun | The timetable now begins once the job is launched. Its machine was probably sick | |

The end of the run, which nothing measures, took 76 s on 16 machines and 88 on 64. The driver allows it 120, which may be too little on 250. We raised that to 240 and took it back, since it is the only bound on a job that stands still.

## The slow replays

Timing each statement of a replay showed that all the time went in submitting. Three guesses were wrong: that its favour had lapsed, that it waited for its watchers' turns, and that it took cuts.
Timing each step showed waits of exactly one second, which is how long a caller waits for room. The worker had been held back in its last task, and its replayed submissions counted as new work, so it was never let go.
Two runs went to this. The second's log line should have been in the first.

## 250 machines

The jam of connections did not return. But the leader had changed in the first seconds, after the victims were drawn, so it was not among the dead. They are now drawn after the launch.

Starting the machines took four minutes, which is as long as a run. A node had about 480 connections at the end, against 123 on 64 machines before any fault, and the tunnels took over a core of each machine.
Who opens them is not known. A node with a long queue widens its search for room to every district, which is the first suspect. `upwell list tasks` did not end within 15 s.

## On one machine nothing changed

`benchmarks.training --nodes 4 --seconds 20 --kill any` on 32 cores, three runs each in turn. The host was busy during the first two of each. The later commit also has the output gate, the write lease and cuts for threads. Every answer was right.

| | Useful, % | p99 of actor calls, ms |
|---|---|---|
| `af1d8923` | 34.1, 38.6, 49.1 | 25.9, 19.8, 12.2 |
| `ffe94e62` | 36.7, 36.6, 50.2 | 23.3, 22.2, 11.9 |

## The second try on 250 machines

The questions, which only that size can answer:

1. Does the job launch, and is every answer right through fifty deaths that include the leader, a rack and the partition?
2. What rate of ordinary tasks holds for a minute, even and skewed?

The last try was held up by one machine that was several times slower than the rest. So 256 are started, each is timed at computing and at touching new memory, and the six slowest are left out.

The first question was answered: yes. The second was not, since [the workers crashed](bugs/R1000-freed-method-of-a-lock.md), and 200 a second for each node was more than they could do. Two more follow, for the final engine:

| Machines | Question |
|---|---|
| 16 | Have the crashes gone? What rate holds when a node has one core and a real link? Where does the kernel's half of the main job's time go? |
| 250 | Is the main job still right, and does that rate hold at full size? |
