# K930: a new actor that appended from C never answered

**How it showed.** With no fault, the first call of an actor hung for ever. It took a first image that was still being written when native code appended to a file.

**Found by** one failure of `locked_file_is_written_after_an_output_snapshot.py` on a busy machine. The harness now prints the actors and their stacks when a program raises, and that showed the circle.

**Cause.** A reply waits for [deferred appends](../covered-changes.md), those wait for a cut, and a cut waits for the image under way. That image's writer submits a task, to ask other machines
whether they could restore it, and a submission waits for the appends. The engine's own threads are meant to be exempt, but that is told by their being claimed, and the writer was only excused.

**Fix.** The writer's thread is claimed. Twelve such actors hung in three runs of three without this.

**Test.** `appends_wait_for_their_images_writer.py`.
