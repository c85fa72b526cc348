# What turns are not known to hold is an escape

## The problem

[Escapes](escapes.md) were a list of events that bring output snapshots. A tester's random programs lost 19 actors in 575, and eight small programs each lost one to a single death (R7156 to R7163).
In all but one a replay met something that its turns did not hold, no rule named it, and so there was no snapshot to go on from.

## The options

| Option | Outcome |
|---|---|
| Add each case to the list | A trial of twenty lines lost no actor in 641 programs. The tester then found four more holes by hand |
| Keep a snapshot in reserve for every actor with two logical threads | Not built. A reserve is good only if every output renews it, which is the cost that turns were made to save: 4 to 12 times Ray's time |
| **Notice each kind low down, and list what is harmless** | Kept |

## The rules

| Kind | Where it is noticed | What is known to be harmless |
|---|---|---|
| An order between threads | Every use of a lock or a `SimpleQueue`. One that both the program and a thread with no turns have used is an escape, whichever comes second | What the engine and the standard library lock for themselves |
| A clock | The native reader, whenever the standard library asks for the present on the program's behalf | The clocks of `threading`, `queue` and `concurrent.futures`, which run only in waits |
| A collection | The outermost Python frame of each finalizer or weak reference's callback | The engine's own, the standard library's tables of tasks and threads, and a library's `gc.callbacks` |
| A request to the node | Every method of the session | Those that take a turn, and those that enter no history |
| A ref's future | Where it is made | One that is settled in a turn |
| An address | As before, by `id` and by a walk through a set | Hashes by number, which every future now has |
| A wait | As before: one that is no synchronisation point keeps its turn, and is preempted if others wait | |

Sharing is noticed without contention, so a first run that happened not to wait is covered too. A lock that a thread with no turns has used stays marked for its life.
To clear the mark after an escape looked cheaper, but a replay's own threads begin and end at other moments, and would take that lock where the first run's had not.

A collection that comes sooner in a replay cannot be noticed in time, so [a replay has none](bugs/R7503-replay-collects-sooner-than-the-first-run.md). A native library's threads are noticed whenever they run, so [idle ones cost nothing](bugs/B7154-one-mujoco-model-slows-a-script-for-good.md).

## Taking each shim away

`python -m chaos.threads --without-shim NAME` ran eight programs for each of fourteen shims, with every worker killed twice. All 112 were right.

| Without | What brought output snapshots |
|---|---|
| Locks; `SimpleQueue`; `sleep` | The thread kept its turn as it waited, and was preempted |
| The clock of timeouts | The reading of the present |
| `join` and `is_alive` | The lock that a thread frees as it ends |
| The hash of futures | An unrecorded operation, which was not traced |
| `submit`, `put`, `lookup`, `get`, `get_one` | The request |
| A ref's future | Its making |
| `wait` | The request, or an earlier preemption |
| Conditions | Nothing. Their waits are for locks, and a real wait to take one back keeps its turn |

The first try without locks hung. It had left the clock of timeouts in place, which runs only in the shim's waits, so the two are taken away together.

## What it costs

A lock that is new to the turns takes a weak reference, and each use two looks into a table. A library whose objects die in cycles, with finalizers in Python, now gives its actor output snapshots for a while after each such collection.
