# B5950: records were cut as they were put back

**How it showed.** In [a run on 128 nodes](../full-size-runs.md#a-second-run-on-128-nodes) a sample of the main job named simulator 12,296, of 2,560. That is 0x3008, which is just what a reward's sample (0x30) of a simulator from 2,048 on (0x08) gives if it is read one byte late. The sample of step 10 begins with 0x0a.

**Cause.** A recovery on another disk puts the work's appends back, but for what that file has already. It compared the bytes, took a common beginning up to 0x0a for lines of its own, and added only the rest. Two things had it compare unlike records:

- A replay reads the job's clock anew. So on a return to its first disk, a record differed from its own there.
- Inside `unrecorded`, a task's other threads had no name for their work item, so all of them shared one count of what the file had been given. One death was then enough. That also left records out.

`d8963232` went by whether the bytes looked like text. That was a guess, and the programs below still fail on it.

**Fix.** A piece says where its writes end, and only whole writes count. Part of one counts only if the file ends there, at a sector's end. Every thread has its work item's name.

## What else the reading and the reproduction found

| Flaw | Effect | Now |
|---|---|---|
| A replay matched a bare descriptor's writes with the log by bytes | A timing of another length cut that line and the next | By calls. The log says if a write was short |
| A task's waiters append in another order in each attempt, and shared one count | A second recovery left out some, and repeated others | Each has its own |
| A line that was put back forgot the disk that it came from | Hundreds were repeated after three moves between two disks | A log knows how much of it each of its files has |
| The last line that was put back was looked for by its bytes | It was repeated if its timing differed | The count is also set after the write |
| Appends that were under way as a machine died are made again elsewhere | One to four were repeated on a return | They are looked for there, if the line before them is the only one of its kind |
| A checkpoint read an append back from the descriptor's position, which a thread or a fork may have moved | By reading, part of another's record | Up to 64 KB, or beside another thread, the bytes are kept |
| Any record with zeros in place of some of one's own bytes passed for that, torn | By reading, it was written over | Only whole sectors of zeros pass |

The node's own writes, deferred native appends and the reader's recorded reads showed nothing that shifts a record.

## The wrong file of `power_cut_under_a_shared_trace`

It was wrong once in 13 runs, with equal lines. **It was not reproduced:** 44 more power cuts of the old code were right, at a load of 100. So which flaw it met is not known.
Reading found two that lose an equal line, and whose windows are wider than [F2851](F2851-equal-line-in-the-write.md)'s:

- A power cut took a primary's first mark with its lines. Nothing could then be capped, and another shard's lines at the same places passed for them. Now a lost first mark means that all are lost, and a successor syncs its own before it writes.
- A power cut spared a cap and left the file shorter than that. Now the cap is lowered.

## Tests

`appends/records_are_cut_on_a_return_to_their_disk.py` has eight writers and three files of about 20,000 records, through four deaths of machines, killed workers, a freeze and a lost disk.

| `logs.py` of | 32 bytes, with a timing | Text, with timings of any length | Text with no timing |
|---|---|---|---|
| `6b2f3825` | Damaged | Damaged | Damaged, and 296 repeats |
| `d8963232` | 53 repeats | Damaged | Damaged |
| The fix | Whole | Whole | Whole, and each once |

`appends/waiters_of_two_tasks_lose_records.py` kept 175 pieces of its 240 records at `d8963232`. `tests/recovery/test_binary_appends.py` and the runtime's `appends::tests` have the single cases.

## Left

- A line that was under way as its machine died is repeated on a return to that disk, if its timing differs, if others write the same, or if the worker was making it. Only bytes could tell, and to trust equal ones would lose lines.
- Each recovered work item leaves an attribute on the file, and ext4 has room for about 60. Beyond that a second recovery with no checkpoint between repeats lines. Not tried.
- If a file has no room for the node's first mark, and the node is killed in the milliseconds before its first sync, those lines are repeated. Not tried.
- What a replay puts back is synced only by the next append, so a power cut just then may take it. Not tried.
- Linux ends a write at a page if its process is killed, as it does without Upwell. If another appends before the recovery, that part stays.
