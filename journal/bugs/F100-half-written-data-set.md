# F100: a worker that died while it wrote a partitioned data set left that unreadable

**How it showed.** A worker was killed amid `write_to_dataset`, or pandas' `to_parquet` with `partition_cols`. The next attempt wrote all again under other names. So some rows were there twice,
or a torn file made the whole set unreadable. `write_dataset` raised instead, since its folder was no longer empty.

**Found by** programs written to test the promises.

**Cause.** [F77](F77-parquet-data-sets.md) leaves out a write that had ended. One that had only begun was made again as it stood, and PyArrow draws new names for each.

**Fix.** The stem of the names is saved before the write, so each attempt writes over the last one's files. So is whether the folder was empty, and if it was, a later attempt does not insist on that (`_worker/inputs/changes.py`).

A writer that is given a stream, a `file_visitor` or a `metadata_collector` is still not recorded, and is like any other native library's ([F13](F13-native-readers.md)).

**Test.** `tests/bugs/files/data_set_is_half_written.py`.

**Cost.** Some forty more bytes in the log for each such write, and one listing of a folder. Not measured.

**What was left open.** `write_dataset` to a URI or another `filesystem` still raises after such a death, since nothing looks at its folder (`data_set_by_a_uri_is_half_written.py`). Nothing has been tried for that.

**The later fix.** PyArrow itself is asked whether the folder is empty, on whatever file system that is. Only a `file:` URI was tried.
