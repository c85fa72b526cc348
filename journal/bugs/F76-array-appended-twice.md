# F76: an array was appended to a file twice

**How it showed.** A task or an actor called `tofile` or `numpy.save` on a file that it had opened for appending, and died before closing it. The file had that array twice, or a second body with no header. Nothing was said.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** NumPy writes by the file's number, so only the closing was logged.

**Fix.** Unless the step began with an empty file, `tofile` writes to a file in memory, which is copied by recorded writes (`_worker/inputs/files.py`).

**Test.** `test_an_array_is_appended_once_though_its_file_was_still_open`.

**Cost.** Such an array is copied, and waits for the two saves of [any append](F1-changes-made-again.md).
