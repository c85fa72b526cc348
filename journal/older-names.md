# Older names

The source once used many words of its own, and most entries here still do. Each was short and vivid, but a reader could not search for it, or bring anything that they knew. The source now uses the field's words. Paths in older entries are those of their day too, and `git log --follow` leads from a present file back to them.

| Area | Then → now |
|---|---|
| The cluster | life → incarnation; charter → cluster config; council → Raft group; seat → voter slot, bundle slot; ancestry → recovery history; inquest → failure probe; office → role; vouch → liveness report; bypass → relay route; chronicle → event buffer; door → peer acceptor |
| The log | ledger → shard log, cluster state, owned files, page index; letter → shard message; mail → message batch; errand → actor message; proven → in-sync; mirrored → replicated; offer → replica report; attestation → follower ack; luggage → ref batch; heir → successor; sight → visibility |
| Work | job → work item; declared → deterministic; implied → derivable; terms → constraints; annex → extension; lane → call queue; estate → orphan set; census → termination check; will → exit record; dormant → evicted |
| Placement | district → cell; overflow → spillback; helper → spill target; parcel → spill batch; bundle of tasks → dispatch batch; template → fork server |
| Values | custody → recovery source; edition → generation; loan → pin; fallback → retained log; draft → pending checkpoint; spares → library cache |
| Replay | tape → input log; noise → nondeterminism; strand → logical thread; branch → input stream; subject → match key; tenure → ownership; stand-in → shim; patience → timeout |
| Types | `Desk` → `RequestHandler`; `Reception` → `SessionRouter`; `Keeper` → `BlobReplicator`, `IoThread`; `Host` → `ActorInstance`; `Staffing` → `WorkerPool`; `Author` → `Submitter`; `Performer` → `TaskContext` |

## How it was done

A script changed identifiers and comments, by a table that gives each word the folders in which it has that sense. It left strings alone, and listed those that looked like names, and each file in which a new name was already in use.
A field or variant that serde sees kept its old name by an attribute, so no stored byte and no JSON key changed. To regenerate `formats.golden` would have spared 83 attributes, but that file is the proof that nothing moved.

The simulator's traces were equal on 60 seeds of 60, and `stubtest` found the same differences between the extension and its stub as before. The compilers missed four things:

- Code that tells the engine's frames by a module's name or path. One such test decides whether a cut may be taken, and would have been false for ever, in silence. A search for `__name__`, `__package__` and `co_filename` found it.
- A path in the standard library that ended like one of ours, `concurrent/futures/_base.py`.
- A test's fixture that was renamed while a string still named it.
- Ordinary senses in comments, as in "its log lives in memory". Those of the ambiguous words were read through.

*Turn*, *claim* and *witness* stayed. *Turn* has three senses that no script can tell apart.

## The second renaming

The manual said *output snapshot* and *interception* where the source said *cut* and *the net*, so a reader of one could not search the other. A review found some twenty such words.

| Then | Now |
|---|---|
| cut, `Cutter` | output snapshot, `OutputSnapshotter`. A log is still *cut* by a checkpoint, and a link or the power by a fault |
| the net, `tests/net` | interception, `tests/interception` |
| excuse, excused | exemption, exempted |
| declared, undeclared | deterministic, nondeterministic |
| recipe | template; in lineage, producer |
| manner | call options; elsewhere, mode |
| wishes | constraints |
| vigil, nudge, stint | spin wait, cancel signal, span |
| spell, lull, farewell | blocked period, quiesce, shutdown hook |
| testimony, vitals | crash evidence, stats |
| courier, go-between | leader route, relay |
| heritage | inherited context |
| likeness | structural diff, whose parts are leaves; of a page, counterpart; of a file, fingerprint |

What is typed or stored kept its name: `UPWELL_NET`, `UPWELL_TRACE_NOISE`, the label `upwell/no-net`, JSON keys, the thread `upwell-cuts`, the simulators' flags and the benchmarks' modules. The benchmarks take `--deterministic` beside `--declared`, but their source and results keep *declared*, since the main job's files do not change.

*Image* stayed, and `ARCHITECTURE.md` defines it as what a snapshot stores. It is CRIU's word for that. To write *snapshot* for it would have given the store and the node one word for two things, since a shard's log has snapshots too.

`needs_cut` became `needs_output_snapshot`, which is long, so a comment says *output snapshot* once, and then *snapshot*. The renaming still cost the worker 113 lines, and the crates 285.

The simulator's traces were equal on 32 runs of 32, in eight modes, and `formats.golden` did not change. The script went wrong in ways that no compiler sees, and which reading its changes found. It renamed `UPWELL_NET` where a test gave that as a keyword, a parameter that pytest names in a string, a table of nftables called `cut`, and records that "are cut". It missed a phrase in a script that a test holds as text.

## What moved with it

- `files`, `nondeterminism` and `claims` could not leave the binding alone. They call `inputs`, `task_turns` and the interpreter's host, which call them back, so all went to the `recorder` crate. Its tests link no interpreter: the linker drops what they do not reach.
- The files of `/proc` that many read (`maps`, `stat`, the lists of threads and children) are parsed by the `proc` crate and `_core/procfs.py`. One that has a single use, such as `pagemap`, is still opened there. The `procfs` crate was not tried, since the same parsers must run in a signal's handler, and take names that are not UTF-8.
- `imaging.py` was split into when to save and how, and put together again. The halves shared twelve fields, and one reached into the other some sixty times.
- A module counts as a shim if it imports `outside` (`_is_any_thread_in_change`). So each part of `http_clients.py` that has frames on the stack during a request still does.

## Benchmarks that have gone

Entries name `busy_neighbours`, `checkpoint_cost`, `overlap`, `placement`, `short_steps`, `simulators`, `snapshot_cost` and `watching`. Each answered one question, and no page or test ran it again, so it could break unnoticed, as `cuts` once did. Commit `be9a5cd2` has them all.

`narrow` became rows of `envelope`, and lost its flags for other shapes, such as two nodes on a machine. `climb` and `machines` became steps of `full_size`. Older results are in `results/`, beside this page.

## The bugs' programs

Their folders once said where a bug was found, as `admitted` and `extras` did, and each had its own `_tools.py`. A script sorted them by words in their names, and by whether they open a SQLite file. Some fifty were then moved after reading the lists. So a program that touches two subjects is under only one.
The tools became one package, but were not merged: several define `answer` or `differs`, with other timeouts and other errors caught, and one version would have changed what programs accept.
