# F4651: a task returned draws that its map lacked

**Found by** the first try at a program for [F4650](F4650-orphan-stores-with-no-cut.md). `5b4d25da` has it too.

**Cause.** A task that has read anything under `unrecorded` is replayed before its cut is tried, and a replay leaves out the stores of the past. So nothing showed that it had drawn otherwise.

**Fix.** A store that may rest on a native draw, a race, an unlogged read or what was read under `unrecorded` forbids the replay, as a new file's name does.
So such a task goes on with the secret that it had, and does not read it afresh.

The first fix went by whether the task had looked at a file or a secret, and so missed a clock. That was wrong in one run on a crowded machine, whose last cut was presumably in reserve.
A cut that leaves a connection out stays in reserve in any case, so the replay of such a task also turns to it at the end of its first stretch (`maps/unrecorded_clock_differs_from_its_map.py`).
And the end of `unrecorded` now closes the map, and a task's next store takes a cut. Without that a recovery stored another value over the lost attempt's, and kept that one's byte wherever its own was zero.

**Tests.** `maps/replay_draws_what_its_map_lacks.py`, and `maps/unrecorded_value_differs_from_its_map.py`, of whose six cases two were wrong.
