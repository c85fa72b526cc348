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

*Turn*, *claim*, *cut*, *net* and *witness* stayed. *Turn* has three senses that no script can tell apart.
