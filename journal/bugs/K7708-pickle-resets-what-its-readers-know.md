# K7708: pickle resets what its readers know

**Found by** a tester. WRONG, in silence. One ordinary fault: a node dies. Four small losses of a pickled actor: - A `csv.reader`'s `line_num` begins again at 0 (`_csv`, _worker/checkpoint/pickle/files.py), so rows get the same numbers twice. - A text file that `read(n)` has brought to its end stops translating CRLF. `reduce_text` takes the first "" among its referents for its `newline`, and that is its empty buffer of decoded characters. - SQL's `total_changes()` is wrong, though the attribute is right (`_repeat_counts`, databases.py). - Standard output that was sent to a file by `os.dup2(file.fileno(), 1)` goes to the driver again, so the file lacks all later output of native code and children. The control kills nothing.

**Cause.** 

**Fix.** A restored `csv.reader` first reads as many empty lines as it had read. Where a file's `newline` could be confused with its decoded text, that is dropped first. SQL's `total_changes()` gives the connection's attribute. A standard stream that leads to a file is saved, and set up again.

**Test.** `tests/bugs/pickles/pickle_resets_what_its_readers_know.py`.
