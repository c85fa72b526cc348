# O1118: a run of Tune or Train outlived its driver

**How it showed.** Trials kept every core, and an old controller deleted the checkpoints of its successor.

**Found by** the tester of the clients.

**Cause.** The libraries count on actors dying with their owner. Ours first finish their calls, and one call may be a whole run.

**Fix.** A run's actors get names. A script's next attempt ends them. For a driver, a shell waits for its death and does the same (`_as_ray/orphans.py`).

**Test.** `libraries/dead_searchs_trials_hold_every_core.py`, `libraries/submitted_train_run_has_two_controllers.py`.

**Cost.** A claim to a name for each such actor.

**Limits.** If the driver's whole machine dies, it cannot be told from one that is cut off. Its trials then run until their next report: `libraries/trials_outlive_their_drivers_machine.py`, where the core was still held after 100 s. No fix has been tried. Ending them after some silence would end the runs of drivers that are only cut off.
