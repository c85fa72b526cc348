# K10: an actor stopped taking images

**How it showed.** A test that waited for an image failed once on a loaded machine.

**Found by** that test, and by reading. Who ran it is not recorded.

**Cause.** The thread that writes an image was known by its ID, in two wrong ways. An order that came while that thread was ending was turned down, and none follows if the history is light. And the next
thread to be started is given the same ID, so an actor that started one had no more images, and a reply that needed one waited for ever.

**Fix.** The writer is known by the code that it runs, and an order waits for one that is about to end.

**Tests.** `test_a_thread_that_is_started_after_a_snapshot_is_not_taken_for_its_writer`. The first way was found by reading, and has no test.

Two things near it were put right too. Tests counted how often a long step had begun, but one that is slow to load can have a savepoint before its first line, so they now allow savepoints only after that line. And an
actor could answer 150,000 calls before it was first asked for an image. It is now asked after half a second if its log is long.

**Cost.** None that was measured.
