# F7038: snapshot amid a replay loses files on return

**Found by** a tester of 0.3.0. LOST data, in silence. Two ordinary faults: a machine dies and comes back, and the work returns to it. An actor makes a folder on its machine's disk, works, and then writes a file there. On a second machine it gets a snapshot amid its replay, ahead of that write, and none later. Back on the first machine the file is gone. Right: it is there. `UPWELL_SNAPSHOT_INTERVAL_S` only puts the snapshot there, and keeps later ones away. The control has only the first death.

**Cause.** `set_aside_stale` (_worker/checkpoint/own_files.py) takes the file for stale, since the snapshot lacks it. The replay then takes the write for done, as it was made on this disk. `owned.is_lost` heeds `starts_over` only if the restore has rebuilt something, and this snapshot has only a folder that is in place.

**Fix.** A restore on another disk marks that volume as rebuilt, whatever it had to make there. See [A change of disk](../a-change-of-disk.md).

**Test.** `tests/bugs/disks/snapshot_amid_a_replay_loses_files_on_return.py`.
