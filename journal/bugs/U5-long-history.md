# U5: moving a task that had read many files got node after node declared dead

**How it showed.** A task had read 600 files of 1 MB. When its node died, healthy nodes stalled for seconds and were declared dead in turn.

**Cause.** The contents were in its history, which moves as one letter.

**Fix.** They are in the object store ([F8](F8-files-in-memory.md)), so the letter names them and carries none.

**Tests.** `tests/bugs/durability/long_history_silences_nodes.py`.

**Cost.** As F8. A history of millions of calls, or of very many files of under 32 kB, still moves as one letter.
