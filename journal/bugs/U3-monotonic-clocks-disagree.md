# U3: after a move or a reboot, `time.monotonic()` disagreed with the event loop and with other jobs

An actor that had moved to a machine with another uptime timed out every `asyncio.timeout_at` at once. After a reboot, an actor took every new task's stamp for a day old.

**Found by** the audit of `d39d859`.

**Cause.** A recovered job added an offset of its own, which neither the standard library nor a new job had.

**Fix.** The charter has the founder's boot, and every reader in every worker counts from that. A machine with the same boot adds nothing. Another adds the difference between
the two boots by the wall clock, which its template works out once. A worker that has replayed a later time than that goes on from there.

**Tests.** `tests/bugs/clocks/event_loop_has_another_clock.py` and `reboot_splits_the_clock.py`.

A driver's clock is its machine's own, so on any machine but the founder's, or after a reboot, it differs from the workers', even those beside it
(`drivers_clock_is_another.py`). To move it at `init()` would break the deadlines that the driver already had.

**Cost.** The charter and the welcome have another field. Machines agree only as well as their wall clocks do.

**No engine can give all of this.** Let a driver read its clock before `init()`, and an actor that is already running read its own, a day apart. Each must go on from its own reading, or a deadline that it holds is wrong by a day.
So they cannot agree afterwards, and a task that is compared with both must differ from one. A clock for each program, set by its driver, would only move the difference, to between its tasks and another program's actor on the same machine. Use `time.time()` for a deadline that leaves its process.

**The most that can be done** is to set the clock before the script's first line. `upwell run` now asks the cluster for its founder's boot, and where that is another, a `sitecustomize` shifts Python's clocks.
The claim is dropped for a script that `python` starts, and the guarantees say why. The cost is one request at each `upwell run`.
