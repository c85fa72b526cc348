# F77: a replay added to a Parquet data set again, and read it as it was by then

**How it showed.** A task added to a partitioned data set and counted its rows. After one death the rows were there twice, and its earlier counts had changed. One that compacted the parts of a `ParquetWriter` got the removed parts back.
An actor that did either died in its replay. And `torch.export.load` was given a later model.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Of PyArrow, only `read_table` and `write_table` of a single file were recorded ([F13](F13-native-readers.md)).

**Fix.** `write_to_dataset`, `write_dataset`, `write_csv` and `torch.export.save` are requests. A `ParquetWriter` is given a recorded file in place of a name. `read_table` records each file within a folder, and a replay is given a copy
of the folder if it has changed. `ParquetFile`, the readers of CSV and JSON and `torch.export.load` record their file. `dataset` reads later, so it records only the names.

A saver that is given a stream or a collector is not left out, since the caller needs more of it than its files.

**Test.** `tests/bugs/files/parquet_folder_grows_under_a_replay.py`.

**Cost.** The files of a folder are read twice, up to 256 MB between two calls, even those that a filter would pass over.
