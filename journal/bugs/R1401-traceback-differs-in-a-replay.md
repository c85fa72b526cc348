# R1401: an actor that had replied with a traceback died in its replay

**Found by** the tester of the operator's tools.

**How it showed.** An actor caught a command's error and returned `traceback.format_exc()`. A plain restart killed it. With the error of a `get`, an upgrade did.

**Cause.** A replay raises a logged error from other frames of the engine, with none of those beneath the shim, and without its cause. A later release has other lines too.

**Fix.** `effects/tracebacks.py`. For the program, the `traceback` module leaves out the engine's frames. An error's other frames and its text are recorded. At first that was only for errors that had passed through the engine, but the user's script may have been edited too.
Code that follows `tb_next` into the engine by itself counts as an unrecorded operation. A logged error keeps its cause and its context.

Histories of formats 35 and 36 have no such entries. An image of format 35 is given its own source lines, and so repeats its text. In the other cases the text cannot be made again.
The worker then tells its node to expect a difference, and the actor goes on, with a warning, if there is one. It says so in words that an old image's engine can send too.

**Rejected.** To build the old frames again in the replay would have to be done in every shim that logs errors, and would not survive an upgrade.

**Tests.** `replay/restart_kills_actor_that_reported_an_error.py`, `upgrades/upgrade_kills_actor_that_reported_an_error.py`, and `tests/recovery/test_surroundings.py`.

**Cost.** About twice the text's size in the log, for each such traceback that is formatted. Not measured.
