# Judging the engine in a simulator

**The problem.** A checker must know the right answer, but programs here may be unseeded, may fork on a replay, and may
see values that are not saved yet. So there is no one sequential run to compare with.

**What a program is.** A function mixes all that it learns into one number, and each submission carries a token made from
that number and its place in the code. Equal tokens mean the same submission as the user sees it, whatever IDs it got.
That makes three checks local: a token is saved under one ID, is in an actor's state at most once, and comes after the
token of its caller's previous call.

**Which reads count.** Drivers' and undeclared steps' reads must agree for ever. A declared step's reads count once its own
result has been read, and then recursively. Treating every read alike would flag what the design allows, and ignoring
declared reads would miss a wrong answer that passes through one.

**Faults** are a few kinds for each seed, timed by counting requests, so that they land in the middle of a save more often
than a timer's would. A fault that destroys data waits until the cluster is whole.

**Retention** passes by jumping every clock, which costs 4 simulated seconds where waiting would cost minutes.

**Wrong guesses.**
- Checking a fork's order when a call is applied flagged frozen nodes that had woken and not yet learnt of their death. It is
  now checked when a reply is shown.
- Of two attempts that made the same result, the later was taken to be the one that counted. In seed 316382 it ran on a node
  that had just woken and been replaced, and had read a value that held an ID of that node's. Either's readings may now count, if
  they differ only in such an ID, and all later reads must agree on one of them. Seed 524813 was the same mistake
  about an actor's past, where two attempts at a call gave the same error.
- Ending idle workers before checking collection hid a leak of every copied blob. They now only release their code.
- At the real log sizes no seed took a snapshot, so most seeds use segments of 2 or 8 KiB.

**Cost.** `cargo run --release -p upwell-sim -- --seeds 0..20000 --threads 12` took 34 s, or about 20 ms of CPU a seed.

**Can it fail?** `python3 crates/sim/plant_bugs.py` plants bugs one at a time in a copy of the engine. All 18 were
caught, 13 within 100 seeds and the last at seed 1,382. Saving on one copy was missed until a fault was added that kills a
shard's backups and then wipes its primary.

**Not simulated.** Blobs have no real size, and a node pays no CPU. [Another simulator](simulating-at-scale.md) charges for both.

**The long sweep.** Seeds 0 to 99,999 all passed on `f6da955`, and again on `50d9d07`. On `4de9522`, `crates/sim/plant_bugs.py` caught all 19 of its bugs, the
last at seed 1,784.

**Collection, both ways.** Seven planted bugs keep blobs, segments, checkpoints or dead actors for ever, or delete blobs,
segments or log entries too soon. Six were caught within 100 seeds. Deleting a blob before the record that frees it is
saved passed seeds 0 to 399 and failed at 615, so it now has a staged case of its own. Disks now also fill, cutting a write
short and stopping their node at every start, and drivers are cut off from some or all nodes. Neither found a bug.
