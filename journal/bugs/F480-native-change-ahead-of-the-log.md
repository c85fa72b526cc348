# F480: native code changed the outside ahead of the log

**How it showed.** A node's copies were frozen, and a task gave a random number to a child, which wrote it to a file by a bare system call. The number was in the file at once, though no other machine had it.
Had the node died then, the parent would have drawn another.

**Found by** a check of whether an observer can tell what is saved from what is not.

**Cause.** A node begins a step while its submission is still on its way to the copies. Python's stand-ins wait for a save before they change anything, and native code has none.

**Fix.** [The net](../the-net.md) holds the first such change of each step until the log is saved to its end (`Worker::await_saved_past`). A program that runs ahead does not wait.

**Tests.** `tests/net/test_early.py`: by a name, by contents and by a command, in a task, an actor and an async actor. All five fail on the first release.

**Cost.** One save for each step that makes such a change.

## What the step itself has drawn

A task drew a name, had C make a folder of it, and its replay made a second (`native_change_rests_on_an_unsaved_draw.py`). The hook now sends the tape too, if that has anything new but native clocks, which libraries read between any two writes.
A thread that keeps the GIL cannot wait for a cut, so it leaves the chain behind and waits for the log.

## What native code has drawn

Native entropy or a native clock still decided changes with no save between them, and a signal's handler waited for nothing. [The output gate](../output-gate.md) now holds all of those.

**Tests.** `native_change_rests_on_a_native_draw.py`, and `tests/net/test_output_gate.py`.

Storms of kills then showed that Python's own changes could rest on such a draw. A file that was begun afresh left no entry by which a replay could tell that it had drawn another name, and now does.
A cut ahead of a commit to SQLite is of no use once that has been made, so a savepoint goes ahead of the transaction (`row_has_a_key_that_native_code_drew.py`).
To cover each of SQLite's own writes instead was tried. Its last cut could not be restored once the journal had gone.

A cut inside `fork` deadlocked on Python 3.14, so Python's passes the gate in a hook ahead of it.

## Still open

A draw in the middle of a transaction, or in an async actor, has only that cut. An `id` does not count as a draw. And an async actor's first call made a second file in two storms of three, for a reason that is not known.
