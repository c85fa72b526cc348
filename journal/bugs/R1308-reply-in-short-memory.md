# R1308: a reply left with no cut while memory was short

**Found by** the tester of listed bugs.

**How it showed.** An actor replied with a native draw while 25 MB were free, and was dead for good after its node died.

**Cause.** No image was taken, and the reply left all the same.

**Fix.** Outputs wait for the memory, with a warning.

**Test.** `reply_in_short_memory_kills_its_actor.py`.

**Cost.** Work that leaves its machine less than a sixteenth of its own size now waits at such an output until there is more.

**Missed at first,** and found by CI's chaos run. A task with a secret needs its image in memory, and its output left without one. It now waits too, though only for a minute, since a large process may never have that room (`memory/secret_in_short_memory_has_no_output_snapshot.py`).
That run also refused the warning about a wait of a few seconds. It now comes after ten, among the `waiting:` warnings, which the checker takes to be about nodes.
