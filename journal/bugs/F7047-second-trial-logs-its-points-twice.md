# F7047: second trial logs its points twice

**Found by** a tester of 0.3.0. TWICE, silent; one death. Trials of a sweep are tasks that log to TensorBoard. One runs in a worker that has had an earlier trial, and its node dies. The replay begins a second event file in the trial's folder, and writes every point again. Nothing warns. Right: one file, with each point once, as for the first trial of a worker (`--first`).

**Cause.** The file's name ends in `_global_uid`, a counter in tensorboard/summary/writer/event_file_writer.py. It is 1 in the first run and 0 in the replay's new worker. It is not noticed as something that an earlier task left, and a replay that opens another path is no divergence. R1403 admits the first half, but says that such a task raises.

**Fix.** The counter is recorded. A replay that opens another path than its log has is still no divergence, since libraries name their scratch by PIDs.

**Test.** `tests/bugs/appends/second_trial_logs_its_points_twice.py`.
