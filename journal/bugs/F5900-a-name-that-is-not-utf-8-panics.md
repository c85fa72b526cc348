# F5900: a file's name that is not UTF-8 raised a panic

**How it showed.** In a task or an actor, `exists` or `stat` of such a name raised `PanicException`. For a name that cannot be encoded at all, `Path.exists` raised where Python's says no. No release has it.

**Found by** the long suite, in Python's own tests of `pathlib`.

**Cause.** A step's first look at a path is remembered by a digest, which was taken of the path as text.

**Fix.** It is taken of the bytes, and a name that has none is not remembered.

**Tests.** `files/file_names_that_are_not_utf_8.py`.
