# K1309: a file whose name is not UTF-8 failed every snapshot

**Found by** the tester of the engine's assumptions.

**How it showed.** An actor that had such a file open was dead for good after a death, and nothing had warned of it.

**Cause.** serde encodes a path as a string.

**Fix.** Every path in an image is encoded as bytes, which postcard writes in the same way. The silence ended with [the one door](../one-door.md).

**Test.** `odd_file_name_opens_the_gate.py`.
