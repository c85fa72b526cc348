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
