# The client that ships is the one that is simulated

**Problem.** The client's side of the protocol was written three times: in `crates/client`, in the seeded simulator, and in the
[simulator of scale](simulating-at-scale.md). Only the first shipped, and no seed ever ran it, since its rules were mixed up with its
sockets, threads and clock. A direct channel is safe only because the task's process keeps a rule, and the seeds checked a look-alike of
that process. Fixes had to be written twice (`ac2e36f`). Each new path, such as running ahead of the log, had to be
written in each copy.

**Chosen.** One pure state machine, `crates/session`, in `6f2bc47`. Both simulators drive it since `4da6202`. They keep only their
interpreters of programs, and their own wires.

| Question | Chosen | Instead of |
|---|---|---|
| How does a request leave? | A queue of `Output`s, which the real client carries out whenever a thread lets go of the lock | A trait for sockets that the machine calls. That saves a move of each request, but a failed write would call back into the machine half way through a change |
| How does a thread wait? | An `Operation` is polled, and says what it wants next | Sharing only the bookkeeping. The rules that had been wrong, such as which error a `get` raises, are in the sequence of waits |
| Who writes when? | The machine says *now*, *soon* or *unread*, and the transport decides what *soon* is | Leaving it all to the transport. Whether a finish may wait decides who is blamed for a crash, so the seeds should see it |
| Where does the oracle learn what was promised? | From a tap on the wire | From the machine, whose mistakes it would then share |

Only the chosen designs were built.

**Not in the machine,** and so still not simulated: the counting of refs, the tapes of recorded inputs (the machine decides only when they
are sent), which thread reads the socket, and finding a shard again. Simulated programs release their refs by hand and record no inputs.

## Do the seeds test it?

Bugs were planted in it one at a time, with `python3 crates/sim/plant_bugs.py --seeds 0..1500 NAME`, which tries a hundred seeds at a time.

| Planted bug | Caught by | As |
|---|---|---|
| `end-a-batch-before-its-save` | 62 of the first 100 | A program went on before its request was confirmed |
| `forget-open-reads-on-reconnecting` | 58 of the first 100 | A hang |
| `ignore-the-id-in-the-history` | 52 of the first 100 | One submission saved twice |
| `repeat-all-but-one-request` | 32 of the first 100 | A value expired while it was held |
| `finish-before-the-turns` | 2 of the first 100 | An actor died for no reason |
| `drop-the-rest-of-a-bundle` | Seed 179 | A hang |
| `leave-the-first-error-unrecorded` | Seed 978 | A declared task diverged |
| `forget-what-is-only-mirrored`, with `--memory` | 7 of the first 100 | A driver could not resume |
| `call-round-an-open-channel` | Seed 86 | An actor applied calls out of order |
| `speculate-past-the-window` | Seed 579 | A task read 32 calls ahead of the log |

Four were missed at first. Two showed gaps in the simulator, which are closed. A driver that forgot what was only mirrored found its lease
expired, and the simulated driver left without complaint. And nothing checked [the speculation window](exclusive-sessions.md). Two are
still missed, and are not in the list. Keeping previews for a later step matters only if a ref outlives its step in a global variable, which
no simulated program has. And no seed needed the rule that an actor which has sent a blob leaves its next reply to the node.

With no bug planted, the real machine passed 3,000 seeds in each of five modes. So the look-alike had hidden no bug that these seeds can find.

## What it cost

Measured on an otherwise idle virtual machine of 32 cores, whose host had other tenants. *Before* is `32d0a9a`. Figures are the median and range
of runs taken in turn.

```sh
python -m benchmarks.shapes --nodes 0 --cores 8 --seconds 1.5 one_at_a_time one_driver wait   # and --declared nested
upwell-scale steady --threads 1 --nodes 20 --seconds 1 FLAGS
```

| Embedded, thousands a second | Before, run first | `6f2bc47` | Before, run second | After |
|---|---|---|---|---|
| One task at a time | 8.8 (8.6–9.7) | 8.1 (7.4–9.2) | 7.8 (6.8–9.6) | 8.7 (5.3–9.1) |
| One driver's tasks | 166 (153–170) | 140 (121–162) | 144 (139–169) | 153 (118–176) |
| `wait` | 27.5 (26.9–27.8) | 26.1 (24.3–26.6) | 24.9 (23.0–26.9) | 26.7 (24.6–28.3) |
| Declared, nested | 1,138 (1,007–1,175) | 953 (664–1,085) | 881 (772–1,216) | 1,094 (866–1,233) |

The first comparison, of four runs each, looked like a loss of 5 to 16%. We found one needless cost: a read that was answered from what was
at hand queued a release of refs. *After* is `4da6202` with that mended as in `1124a45f`, in five runs, and this time it ran first. It came
out 6 to 24% ahead, and nothing in it can have made it faster. So whichever commit runs first wins, and these runs cannot resolve 5%. A profile
is the better evidence: no function of the new crate, nor the carrying out of its outputs, takes more than 0.3% of a loop of tasks.

| The simulator of scale, seconds of CPU | Before | After | |
|---|---|---|---|
| `--rewards --undeclared` | 5.4 (4.9–6.9) | 5.9 (5.7–6.2) | +9% |
| `--rewards --learner` | 3.9 (3.3–5.4) | 4.5 (4.2–5.1) | +15% |
| `--rate 10000 --task-us 20` | 2.6 (2.6–3.2) | 3.4 (2.7–3.7) | +28% |

We had allowed it 20%, and the last row misses that. Its tasks are brief enough to be kept by their parents, so the client is much of its work, and
each now begins and ends a real step. The profile is flat, and boxing the largest operation gave nothing that we could measure. What is simulated
hardly moved: in these three runs no total changed by 5%. The 99.9th percentiles did, and in the second row that of tasks went from 7 to 15 ms.

**Wrong guess.** We expected to delete about 1,200 lines. The simulators lost about 400, since most of their clients was interpreter, and
the real client with the new crate is 850 longer than it was alone: an operation that is polled has to spell out what a blocking
function keeps on its stack.
