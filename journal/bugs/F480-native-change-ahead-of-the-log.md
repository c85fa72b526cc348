# F480: native code changed the outside ahead of the log

**How it showed.** A node's copies were frozen, and a task gave a random number to a child, which wrote it to a file by a bare system call. The number was in the file at once, though no other machine had it.
Had the node died then, the parent would have drawn another.

**Found by** a check of whether an observer can tell what is saved from what is not.

**Cause.** A node begins a step while its submission is still on its way to the copies. Python's stand-ins wait for a save before they change anything, and native code has none.

**Fix.** [The net](../the-net.md) holds the first such change of each step until the log is saved to its end (`Worker::await_saved_order`). A program that runs ahead does not wait.

**Tests.** `tests/net/test_early.py`: by a name, by contents and by a command, in a task, an actor and an async actor. All five fail on the first release.

**Cost.** One save for each step that makes such a change.

## Still open

- What the step itself has drawn since its last output is not saved first: `tests/bugs/files/native_change_rests_on_an_unsaved_draw.py`. The hook could send the tape too. But a library that reads a clock between
  two writes would then wait for a save at each, and that has not been measured.
- No cut is taken ahead of each change, so those since the last output are made again. A cut needs the GIL, which the changing thread may hold.
- For that reason an actor that takes cuts does not wait at all if the thread holds the GIL. Nor does a signal's handler, which may have interrupted the session, nor a write to standard error, nor a `fork` that passes the C library by: see [R600](R600-fork-hung-in-a-replay.md).
