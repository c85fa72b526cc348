# S7016: gate hides the outage warning

**Found by** a tester of 0.3.0. A broken PROMISE: a silent wait. It takes two of three nodes down, and a script under `upwell run --run-ahead`. Seen: the script submits a task and waits for it, and nothing is printed for 40 s. Right: the warning that names the nodes, as without `--run-ahead` (the control).

**Cause.** The driver's new output gate (python/src/driver_gate.rs) holds every write until the script's submissions are saved. That includes the engine's own thread `upwell-notices` (_driver/connection.py), so the warning that the shard is not saving waits for that shard to save.

**Fix.** What the node has sent is written straight to the descriptor, past the gate and past the stream's buffer, which may hold the script's own words.

**Test.** `tests/bugs/client/gate_hides_the_outage_warning.py`.
