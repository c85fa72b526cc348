# S7016: gate hides the outage warning

**Found by** a tester of 0.3.0. A broken PROMISE: a silent wait. It takes two of three nodes down, and a script under `upwell run --run-ahead`. Seen: the script submits a task and waits for it, and nothing is printed for 40 s. Right: the warning that names the nodes, as without `--run-ahead` (the control).

**Cause, from reading.** The driver's new output gate (python/src/driver_gate.rs) holds every write until the script's submissions are saved. That includes the engine's own thread `upwell-notices` (_driver/connection.py), so the warning that the shard is not saving waits for that shard to save.

**Fix.** None yet. The tester proposed: let the engine's warnings pass the driver's gate.

**Test.** `tests/bugs/client/gate_hides_the_outage_warning.py`.
