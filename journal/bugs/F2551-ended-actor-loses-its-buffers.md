# F2551: an actor that ended in good order lost what its files had buffered

**Found by** the tester of clients.

**How it showed.** An actor wrote ten rows by a `csv.writer` that it kept, and its handle was dropped. The file was empty.

**Cause.** A worker never finalises its interpreter, and only a class with a shutdown hook got a last step.

**Fix.** An actor that replies with a buffered file open for writing tells its node, which logs that it is to have that step (`Record::ExpectFarewell`). The step flushes the files, so a death meanwhile loses nothing.
Afterwards the actor's attributes are dropped, so that a `GzipFile` among them writes its end. That part is outside the step, as `atexit` handlers are.

**Weighed.** To flush at every reply costs a logged write for each call, and leaves archives unfinished. To give every actor the step would recover actors only to end them.

**Cost.** Such an actor is recovered for its last step, and its script may end up to two seconds later, as [with a hook](O423-private-node-skips-hooks.md).

**The same elsewhere.** A task that left a file open in a global lost its rows when its worker ended. Such files are now flushed ahead of its result. Review of the fix found that a file from a pickle was not known.

**Tests.** `files/ended_actor_loses_buffered_rows.py`, and `pickled_actor_loses_buffered_rows.py` and `tasks_log_stays_in_its_buffer.py` in `tests/bugs`.
