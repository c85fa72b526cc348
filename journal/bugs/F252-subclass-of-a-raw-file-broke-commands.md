# F252: a subclass of `io.FileIO` made every later command raise

**How it showed.** Once a task had opened a file by such a subclass, `subprocess.run` and `os.system` raised `AttributeError` in that worker, with no fault.

**Found by** programs written to test the fixes to files.

**Cause.** The fix of F79 replaces `io.FileIO.fileno`. The new one raised another error for what is no file, and the engine relied on the old one.

**Fix.** It raises as the real one does, and the engine calls the real one.

**Test.** `tests/bugs/processes/subclass_of_a_raw_file_breaks_commands.py`.
