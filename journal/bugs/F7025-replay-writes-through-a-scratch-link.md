# F7025: replay writes through a scratch link

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a killed worker. An actor's call works in a `TemporaryDirectory`, in which `out` is a symbolic link to the results, and writes `out/best`. A later call writes a better one straight to the results. Its worker is killed. `best` is then the first one again. Right: the later one. A task fails alike, on any disk. The control kills nothing.

**Cause.** A replay makes the temporary folder again as scratch, with its link. `disks.is_remade` compares only the text of paths, so all behind the link counts as scratch too, and is written again. The later write is left out. `_copy_to_scratch` knows of this ("What lies behind it is no scratch"), and `_open_lost` does not.

**Fix.** Scratch is known by where a path really lies, and an opening through a link by the file that it leads to.

**Test.** `tests/bugs/files/replay_writes_through_a_scratch_link.py`.
