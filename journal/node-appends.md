# The node makes appends

**Problem.** Only the first of a run of appends by `os.write` was synced. The others were logged as done while they were in the page cache, so a power cut lost lines that had been acknowledged ([F3400](bugs/F3400-power-cut-loses-appended-lines.md)). That is how the main job writes its trace.
And a worker that died between its mark and its write left only the bytes to go by ([F2851](bugs/F2851-equal-line-in-the-write.md)).

**Decision.** The bytes enter the log in one transaction with the input that says that the append was made. The node writes them once that is saved, and the log keeps them until the file is synced, a quarter of a second later.

| Part | Where |
|---|---|
| What the log holds | `store/src/tables/appends.rs` |
| When to write, sync, settle and close | `node/src/shard/log/appender.rs` and `appended_file.rs` |
| The files, their marks and the fence | `runtime/src/appends` |
| The worker's side | `client/src/inputs/appends.rs`, `session/src/appends.rs`, `effects/files/node_appends.py` |

## Four ways to append

| The append | Made by | Synced | The worker waits for |
|---|---|---|---|
| A descriptor's first | The node | At once, by the worker | Two saves and the sync |
| Its second, which begins a *run*, and one in 1,024 after that | The node | By the node | One save and the write |
| Any other in a run: *deferred* | The node | By the node | Nothing |
| On a shared disk, in work that takes cuts, over 64 KB, or refused | The worker | At once, or in a run before any input or result leaves the process | As before |

A run lasts for as long as the worker keeps the file open, through any number of tasks and calls. It covers file objects, and so `logging`. If the file is open for reading too, it covers only a bare descriptor within one step.

Whatever could show that a deferred append is missing waits for it: a request, a snapshot, and any system call on a file or that others could notice. The node also holds the shard's saved mark at it, and sends no message in advance meanwhile, or else [holds back its worker](holding-back-appends.md).
It holds the mark for no append that a living worker waits for, so a slow file does not slow the shard's other work.

## Behind the output gate

A worker that waits for saves also waits for its deferred appends ahead of a call, an item or a result. One that runs ahead does not.

- Whoever is shown such a thing while the mark is held is sent `Reply::Appending` first, and treats those appends as its own. So it waits as it looks at a file, and no other reader of files ever does.
- Drivers, other nodes and workers that wait go by the held mark.
- A task's thread that has no input log defers its appends too, with no entry. Its own write would wait at the gate for a save. A replay makes them again, as it always has.

The main job on a quiet machine of 32 cores, with four nodes, in three runs of 10 s:

| | Useful, % | p99 of tasks; of calls, ms | A step's median overhead, ms |
|---|---|---|---|
| Workers wait | 41.8 (35.1 to 43.0) | 12.7; 12.6 | 4.6 |
| **They run ahead** | 54.3 (51.5 to 54.7) | 15.6; 13.1 | 1.6 |
| And nodes never spin | 54.0 (52.6 to 54.4) | 14.9; 13.2 | 1.6 |
| That, and an append rides on the worker's next write | 54.5 (52.0 to 55.0) | 15.8; 12.6 | 1.6 |
| Or the node's loop writes them itself | 54.9 (52.3 to 55.4) | 15.2; 12.7 | 1.6 |

The worst of each had 49 s of its processors' time stolen. An append that rides would be lost with the last lines before a crash, and gains nothing. To write on the loop gains half a point, and 0.4 ms of a call between nodes, but a slow file would then silence the node.

So the writer's thread is not what had made the job slower: it costs under a point. What is left of that is the wait for each append's save. A worker is now told how its deferred appends went only when it asks, so their writes wake nobody.

## What each failure does

| Failure | What happens |
|---|---|
| The worker dies | The node makes the append. It holds the mark until then, so the replay finds it made |
| The node dies | The next primary *settles* the file before it runs any inherited work. The log has the places of most appends, and a *mark* on the file has the latest batches |
| Power fails | The same. A mark only says where to look, and the bytes are compared. Torn ones are mended in place, and missing ones are appended again |
| Another shard recovers first, and appends equal bytes at the same place | Whoever opens the file *caps* every mark with the file's size. Nothing beyond a cap is that writer's |
| The file ends in the middle of another shard's line | It is extended to where that shard's mark ends, and each mends its own lines |
| The next primary cannot reach the file | Appends with no place are *given back*: the node adds an input, which the worker had supplied, that has the replay look for them and make them. The others wait in the log for the shard to come home |
| A replaced primary is still running | It sees its successor's mark after setting its own. And a write is the last instruction of a restartable sequence, which checks the write lease and that under 250 ms have passed |
| The disk is full | The append is given back, and the worker's own write raises. None is deferred with under 64 MB free, which is looked at every 50 ms. If a deferred one fails all the same it is kept and tried each second, drivers are warned, and the next that is waited for raises. Until then its work shows nothing |
| A sync fails | The file is settled again, and every line is written again in its place |
| Somebody truncates the file, and the node dies | The log has the end of the last synced append. If that has gone too, it was no power cut. Nor was it if the mark names the same mount. The work's own truncation syncs first |

A file's marks are removed and the log forgets it once all is synced and its workers have closed it. A shard has at most 128 that are not synced, with 16 MB each, and a share of the node's descriptors for all of them.

## What was tried

Three nodes on one machine of 32 cores at a load of 50 to 60, in µs for each append. One run each, so only ratios above two mean anything.

| | 0.2.0 | Now |
|---|---|---|
| A hot loop | 149 | 76 |
| The same, with the time in each line | 2,973 | 91 |
| Two files in turn, for a pair | 564 | 336 |
| `with open(path, "a")` for each line | 10,554 | 9,153 |

The main job is slower. It ran side by side with the commit before, 12 times, with 4 to 12 simulators on four nodes, at a load of 40 to 80.
Its utilisation was 0.9 times as high (the median, from 0.71 to 1.31), and a step's median overhead 1.25 times. On a quiet machine, with the output gate too, it was 41.2% against 0.2.0's 46.9%, and an actor call's median 4.5 ms against 3.0 (three runs each).
With the wait for the append left out of a step's time, most of the difference went. One rollout alone takes 2.1 ms for an append either way. So the likely cause is that two more threads must wake for each.

- **Deferring all of a run's appends,** outputs or no, gained the main job nothing in three runs, since its next call waits for them. The machine was busy. That call cannot stop waiting until the node holds a callee on the same node, which would miss the line.
- **A sync for each append** was not built. It is the last row's cost for every line.
- **A replay that puts the last run back** (`unsynced.py`, [F2103](bugs/F2103-torn-appends.md)) is deleted. It did nothing for a task that had finished, or for a file that others append to.
- **Waiting for every append** came first. Three programs that append 50,000 lines then ran out of their 40 s, since a line that held no new input had waited for no save. Hence deferral.
- **Two files in turn** first had the worker wait before it turned to the other, since a watcher must find their lines in order. That took 8,410 µs a pair. Leaving both to the worker left zeros in shared files after a power cut. Now the node lets no append overtake a deferred one. That order is the whole shard's, which is more than is needed.
- **A sync for each of the worker's own appends** would have made a threaded actor's hot loop take a cut for each line. So its runs keep their marks, and their inputs wait for one sync. A replay now looks for each line that a mark claims. It could not tell where a torn one lies among others' lines, so a line that follows another writer's is synced at once.
- **Having a replay look for an append that has no outcome** would need nothing to be given back. But after a power cut the line may lie before the place where the search begins.
- **Holding the mark while a write keeps failing** would stop the very task that could make room.
- **A descriptor kept open for writing** makes a script that has just been appended to "text file busy". So the node keeps one only for a run.

`cargo run --release -p upwell-sim -- --appends` has steps append through faults. It lost an append with no entry in a power cut, since that was marked as given back from the start. It also found that a refusal could reach the worker before it was saved, after which a successor made the append all the same.

A second reading lost deferred lines with no fault, in six programs. The node had closed the file during a pause in the loop, and could not open it again: it had been moved to another folder, made read-only, or had no room for a mark.
It now keeps the file open for writing until the worker closes it, and writes a deferred append even with no mark (`files/hot_loop_pauses_while_its_file_changes.py`).

## Left

- A copy that is made with its attributes, while the node has the file open, keeps the node's mark.
- A node that is killed between its mark and its write, while another writer appends the same bytes, takes those for its own. So does a worker for the appends that it makes. Both histories leave the same disk and the same log.
- After a power cut the last lines of a run come back only with the node. If its disk is used without it, they are missing until it returns.
- A partial truncation from outside, in the quarter of a second before the node dies, passes for a power cut if the file's mount is another by then, or before Linux 6.8.
- Behind the gate, a call or a reply may be in the log with an append that is not yet written. If the write fails just then, the whole shard stalls, with a warning ([F4450](bugs/F4450-result-overtakes-a-failed-append.md)). After 30 s it is shown, and the line is late.
- Appends to different files are written one batch at a time, in the log's order.
