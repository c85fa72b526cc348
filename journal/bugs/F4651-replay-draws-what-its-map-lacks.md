# F4651: a task returned draws that its map lacked

**Found by** the first try at a program for [F4650](F4650-orphan-stores-with-no-cut.md). `5b4d25da` has it too.

**Cause.** A task that has read anything under `unrecorded` is replayed before its cut is tried, and a replay leaves out the stores of the past. So nothing showed that it had drawn otherwise.

**Fix.** A store that may rest on a native draw, a race, an unlogged read or what was read under `unrecorded` forbids the replay, as a new file's name does.
So such a task goes on with the secret that it had, and does not read it afresh.

**Tests.** `files/replay_draws_what_its_map_lacks.py`, and `files/unrecorded_value_differs_from_its_map.py`, of whose six cases two were wrong.
