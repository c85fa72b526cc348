# A cut ahead of each change that no tape has

## The problem

[The tape](native-files.md) follows one thread and one step. A library's own thread, a file that is mapped too, and a descriptor from an earlier call all wrote behind its back. A task then added its rows twice
([F13](bugs/F13-native-readers.md), [F123](bugs/F123-thread-of-a-library-wrote-again.md)). An actor had a copy of the file put back, up to 64 MB and if nobody else had used it ([K12](bugs/K12-library-keeps-a-locked-file.md), [K54](bugs/K54-restore-undoes-anothers-writes.md)).

## Options

| Option | Why, or why not |
|---|---|
| A cut ahead of the next reply or call | What is written after it is written again |
| Undo to the last cut | [It lost rows](bugs/K253-undo-erased-rows.md) |
| Gather a database's writes behind one cut | LMDB reads them back through its map, and lets the next writer in with no system call |
| **A cut ahead of each change** | The file is never more than one call ahead of the last cut, and the restored thread stands in that call |

## The design

`files/covered.rs` has the rule, and `snapshots/held_files.py` lets a cut hold locked and read-write files in place. The call in doubt is repeated if it has a place. An append, a removal or a move is looked for.

- **Locks die with their holder.** A restore goes on only if each file that was locked has the cut's size and date, or a mark by which this process changed it last. LMDB's lock is a robust mutex in a mapped file. The kernel's
  list of those shows who holds one, and a restored process takes it again.
- **To unlock or close is a change too.** That cut does not count on the lock, so a file can be lent.
- **A cut needs the interpreter,** which a caller may hold while it waits for the very thread that writes. That caller's futex is woken in vain, and as it waits again the net has it lend the interpreter (`files/lending.rs`).
  No signal is needed. If it spins or waits on a pipe, the thread gives up after 2 s, and sooner each time.
- **No thread changes a file between a cut's copy of the job's own files and its pause** (`files/barrier.rs`). That race was found by reading. It was taken for the cause of `NpzSpool-async-storm`, which was [another](bugs/F911-call-saw-a-later-calls-file.md).
- **Waiting has no limit,** though a million small commits take hours. It had one at first, of 20 s and nine tenths of the time, beyond which a task repeated its writes in silence.
- **A change that has no cut is not repeated unseen.** The step's tape names the file by its inode and birth, and a replay that is about to change it again has differed (`files/repeats.rs`).

## Appends share their cuts

In ms, on a machine at a load of 60 to 90 whose one disk served three nodes and much else. One run each.

| | Before | A cut for each | Appends deferred |
|---|---|---|---|
| A TensorBoard scalar, in a run of 500 | 5.4 | 48 | 1.9 |
| An actor's call that logs one | 77 | 369 | 91 |
| A task's commit to LMDB, which was not safe | 3.4 | 108 | 54 |
| An actor's call that commits one | 472 | 366 | 265 |

Nothing differed for the last two rows between those two columns, so they show the noise.

Deferred bytes stay in the process, and a thread of the engine's writes them as one covered change (`files/deferred.rs`). Outputs and other uses of files wait for that. A logger that asks for its file's size is told what it will be.

**Not built:** the node writing appends, which a step's own would need in order to gain anything. The main job calls an actor after each append, and that call would wait for the write as it now waits for the save.

## Wrong guesses

- **That a saved cut stays of use.** Any logged call on another file marked the chain as behind, and so did the start of an ordinary snapshot. An actor that opened DuckDB in each call then counted 1, 3, 4 in about one run of three.
  A job with covered changes now takes cuts for its logged ones too, and keeps none in reserve.
- **That a refusal is rare.** The first cut after each replay was refused, and cuts then rested for seconds. An async actor under a storm of kills added a row twice in one run of three. A change now ends that rest.
- **That the claims' detours could stay.** They held a lock across the write, and so across its cut. Where there is a net, that now shows the claims each change.
