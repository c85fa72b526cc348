# F480: native code changed the outside ahead of the log

**How it showed.** A node's copies were frozen, and a task gave a random number to a child, which wrote it to a file by a bare system call. The number was in the file at once, though no other machine had it.
Had the node died then, the parent would have drawn another.

**Found by** a check of whether an observer can tell what is saved from what is not.

**Cause.** A node begins a step while its submission is still on its way to the copies. Python's stand-ins wait for a save before they change anything, and native code has none.

**Fix.** [The net](../the-net.md) holds the first such change of each step until the log is saved to its end (`Worker::await_saved_past`). A program that runs ahead does not wait.

**Tests.** `tests/interception/test_early.py`: by a name, by contents and by a command, in a task, an actor and an async actor. All five fail on the first release.

**Cost.** One save for each step that makes such a change.

## What the step itself has drawn

A task drew a name, had C make a folder of it, and its replay made a second (`native_change_rests_on_an_unsaved_draw.py`). The hook now sends the tape too, if that has anything new but native clocks, which libraries read between any two writes.
A thread that keeps the GIL cannot wait for a cut, so it leaves the chain behind and waits for the log.

## What native code has drawn

Native entropy or a native clock still decided changes with no save between them, and a signal's handler waited for nothing. [The output gate](../output-gate.md) now holds all of those.

**Tests.** `native_change_rests_on_a_native_draw.py`, and `tests/interception/test_output_gate.py`.

Storms of kills then showed that Python's own changes could rest on such a draw. A file that was begun afresh left no entry by which a replay could tell that it had drawn another name, and now does.
A cut ahead of a commit to SQLite is of no use once that has been made, so a savepoint goes ahead of the transaction (`row_has_a_key_that_native_code_drew.py`).
To cover each of SQLite's own writes instead was tried. Its last cut could not be restored once the journal had gone.

A cut inside `fork` deadlocked on Python 3.14, so Python's passes the gate in a hook ahead of it.

## A cut that outlasts a commit

A draw in the middle of a transaction, or in an async actor, had only the cut ahead of the commit. That was refused once the file had changed, and the replay drew other keys.

| Option | Why not |
|---|---|
| A cut ahead of each of SQLite's writes | One for each page. And any reader that rolls a hot journal back spoils the last |
| Roll back, cut, and run the transaction again | Another writer could get in between, with no failure at all |
| Make the same physical writes again | Right only if nobody else has opened the file, and a mistake corrupts it |
| Log native draws | A generator that was seeded earlier draws unseen, and a replayed nonce is a weakness |
| **Renew the connection in the restored process** | Chosen. SQLite does its own recovery, and the rest is what a replay does already |

A restore puts a blank file behind the database and its journals, makes those descriptors useless, and closes the connections. SQLite's rollback then fails at its first read, so it never removes a journal that may be another's by now.
They are opened again with their functions and pragmas, and the open transaction's statements are held back as in a replay (`effects/sqlite/open_databases.py`). That also serves a file that was rebuilt on another disk.

- **No connection can be renewed from inside SQLite.** So a cut waits up to 2 s for a write, or 20 s if nothing waits for the cut.
- **A WAL is always renewed.** At first that was only if it had changed. A reader that came and went between the look and the restore is the likely reason why three storms of five then failed.
- **A library's own SQLite,** as apsw's, has a cut ahead of each write anyway. It is now told its rebuilt file's old inode (`files/former_inodes.rs`).

In storms, a task and a plain, an async and a threaded actor each committed 40 transactions through 11 to 13 kills, beside a reader. All four were exact, with a rollback journal and with a WAL. The async actor had died before.

**Cost.** An open transaction keeps copies of its parameters, up to 64 MB. A commit waits for a second cut if the first was in reserve. Neither was timed.
A renewed connection no longer checks its thread.

**Tests.** `tests/interception/test_drawn_rows.py` and `own_database_has_drawn_keys.py`.

## An async actor's first call

Its replay had no finished call to repeat, so it might take cuts at once. The first, for which nothing was waiting, replaced the reserve. A trace of the cuts showed that; no refusal had.
Such a cut is now left out while a step has logged changes ahead, and the node keeps no base that lacks a call of the reserve's with changes. A process also turned to a reserve of its own, at every change, and no longer does.

An `id` now counts as a draw (`file_named_by_id_is_made_twice.py`).

## Temporary tables, attached databases and hooks

A connection keeps the statements that wrote to its temporary tables, and those that attached a database. A renewed one runs them again, as a replay does, and is given its hooks and extensions. Connections that share a file are renewed together (`sqlite/temporary_table_kills_its_actor.py`).

A connection that had ever opened a blob, or been backed up, was never renewed. SQLite is now asked whether a blob is open (`sqlite/blob_kills_its_actor.py`).

A half-read query is closed with its connection, and run again as in a replay (`sqlite/half_read_query_kills_its_actor.py`). Exclusive locking mode is renewed too, since a replay would lack its lock just the same (`sqlite/exclusive_database_kills_its_actor.py`). That mode keeps its journal open, under the name that a commit's proof had given it, so no cut could be restored. The journal is now moved back.

## Still open

Python's `Blob` holds a pointer into its connection, so an open one cannot be renewed (`sqlite/open_blob_kills_its_actor.py`).
A connection is not renewed if it has had over 64 MB of statements on temporary tables, or has a transaction of over 64 MB. Nor is it while another thread waits for that file's lock, or on Python 3.10, where only its own thread can close it.
A replay that differs then warns, or its actor dies.

## With no usable snapshot

A task or a call in progress now [raises](../raising-on-divergence.md) where it was warned that rows might be added twice.

That missed a statement which commits by itself, since nothing had been written ahead of it. A task or an answered call added each such row again, with no warning (`sqlite/answered_call_adds_another_row.py`).
Now a task or an open call raises. An actor that had answered dies ahead of a plain `INSERT`, as for any other difference. With a GPU or `on_divergence="warn"` the logged statement stands for it, so the row is there once.

An answered call's `UPDATE` or upsert was still made again, with a warning. One that sets a drawn value brings the table back into line with the actor, and one that adds it counts twice. A second reading tried each rule (`sqlite/answered_call_adds_to_a_row_again.py`).

| Made again | `total = ?` | `total = total + ?`, as an update, an upsert and with a GPU |
|---|---|---|
| Always, as before | Right | Twice, in all three |
| Never | A right actor dies | Once. The actors with no GPU die |
| **Unless its text computes a column from itself** | Right | Once. The actors with no GPU die |

So the text does tell the usual two apart. Any other update is still made again, with a warning: one that adds by a function, a subquery or a trigger, or whose `WHERE` finds another row the second time. To leave those out is the second rule.
Inside a transaction the logged commit has always stood for the replay's, so no row came twice.

A second reading found that `INSERT OR IGNORE`, an insert after `WITH` and a column named `ignore` had passed for upserts. Each now counts as a plain insert.
