# F7019: savetxt is made again

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a killed worker. An actor writes a table with `np.savetxt`, and then appends rows to it. Its worker is killed. The file then has only the first row. Right: all four. A task and a script fail alike, on any disk. So does a file that was later rewritten (it has the old table again) or renamed (the old name is back). If its folder has moved, the actor dies. `np.loadtxt` has the same hole: a task's replay read what the task itself had written later. The control kills nothing.

**Cause.** NumPy is imported before the shims are installed, and `numpy.lib._datasource._file_openers` keeps the real `open`. `savetxt` opens its file twice. The replay leaves out the first opening, but makes the second, which truncates. It then leaves out the appends. opening.py mends such aliases only for `bz2` and `tarfile`.

**Fix.** As the shims are installed, every variable and table that has the real `open` is given the shim, by asking the collector who refers to it. That replaces a list of two modules. To record at `io.FileIO` was not tried: the importer and `tokenize` use that too, and must stay out of the log.

**Test.** `tests/bugs/files/savetxt_is_made_again.py`.
