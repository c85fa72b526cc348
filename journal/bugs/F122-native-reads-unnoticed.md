# F122: a native read went unnoticed beside an import, by a map or in a library's thread

**How it showed.** An actor's method imported `cv2` and read an image. The file was rewritten, the node died, and the actor had the new pixels. Another read four batches by Polars, and came back with the last one three times. Nothing was said.

**Found by** programs written to test third-party libraries.

**Cause.** A native read was known only by the kernel's count of the bytes that the call's thread had read. That count was dropped whole if the call had imported anything. And Polars maps a file, or reads it in threads of its own.

**Fix.** Only what is read during an import is left out (`_worker/inputs/importing.py`). To open a file for reading, in native code and in any thread, also gives a plain actor's reply a checkpoint (`crates/python/src/noise/reads.rs`).
The system's folders and a package's own files do not count. To record Polars's `read_` functions too [was taken out again](F251-replay-wrote-back-a-stale-table.md).

**Test.** `tests/bugs/files/native_read_goes_unnoticed.py`.

**Cost.** Such calls now wait for a checkpoint, as other native reads do. [That can be slow](F258-fixes-that-slow-programs.md). Openings are noticed only on x86-64 with glibc. A task, or an actor whose calls overlap, still reads such a file anew ([F13](F13-native-readers.md)).
