# One door for outputs that have no cut

**Problem.** An output that needed [a cut](state-with-outputs.md) left all the same if none could be had, by several ways, and mostly in silence. The node did not know, so a later replay that differed was treated as any other: a task went on by a guess.

**Decision.** What passes is waited for. Every other way leads through `Session::pass_inexact`, or its like in the node. That saves `Record::Inexact` with the reason ahead of the output, and warns. The node fails a replay of such a history at its first call or side effect that differs, unless the work has `on_divergence="warn"`. A checkpoint beyond the steps that had been sent clears the mark.

| Way | Now |
|---|---|
| Too little memory for an image | Waits ([R1308](bugs/R1308-reply-in-short-memory.md)). The door, if only a secret keeps the image off the disk |
| A script's change, or that of a task with no retries | Deleted ([O1303](bugs/O1303-scripts-had-no-cuts.md), [R1304](bugs/R1304-no-retries-no-cuts.md)) |
| A send after a draw | Waits ([F1306](bugs/F1306-native-send-showed-a-draw.md)) |
| Another thread keeps the GIL | It is made to lend it ([F1307](bugs/F1307-change-beside-the-gil.md)). The door after 16 s |
| A cut keeps failing, or rests after that | The door |
| The node has no room for an optional cut | The door, in the node |

**Not behind the door yet.** Work that may have no cuts at all: a GPU, pickles, snapshots that are turned off, `wandb.init`, and a script during a run of Tune. A signal handler that cannot be postponed. Threads that only wait. A chain that is lost, cannot be restored or keeps crashing.

**Tried, and undone.** To mark a history when it falls back from its chain. Tasks that had gone on rightly by the matcher then failed, in the simulator and seemingly across an upgrade. That must wait until chains are restored there.

**Rejected.** To wait in every case: a cut that always fails would hang a program with no fault.
