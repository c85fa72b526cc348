# M7109: inherited pipe stops all snapshots

**Found by** a tester of 0.3.0. PROMISE. No fault is needed to lose the checkpoints, and one death shows it. `upwell node` is started with one spare descriptor open: a pipe, as a shell's `<(command)`, a wrapper script or a CI runner leaves one. Every worker inherits it, so no actor on that node ever gets a periodic snapshot. The warning blames the actor ("its descriptor 3 leads out of the process"), whose code opens nothing. After a death the actor replays every call since its constructor. The main job's simulators did the same. Right: workers get none of the node's descriptors, as under `upwell up`, and the actor is back within seconds. The control leaves the pipe out.

**Cause.** Only `upwell up` kept its descriptors from what it started.

**Fix.** The fork server is started in the same way.

**Test.** `tests/bugs/processes/inherited_pipe_stops_all_snapshots.py`.
