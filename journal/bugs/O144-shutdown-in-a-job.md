# O144: a submitted script's `shutdown()` left its groups and named actors in the way of its next `init()`

**How it showed.** A sweep called `init` and `shutdown` for each run. The second never got its placement group, or raised `ActorAlreadyExistsError`.

**Found by** programs written to test the operator's tools.

**Cause.** A submitted script keeps its worker's session, and so is one program throughout.

**Fix.** It keeps a list of the groups and the named actors that it makes. An `init()` that follows a `shutdown()` ends them, newest first, and each such actor has 30 s to answer its calls before that. A last `shutdown()` ends nothing, so saved work goes on.

**Test.** `jobs/shutdown_in_a_job_frees_nothing.py`.

**Cost.** That `init()` waits for those calls. Other work that is still in such a group fails, as on Ray.

**Limits.** An actor with no name and no group lasts as long as its handles. What a task, another thread or one of Ray's libraries has made is left alone: a library keeps its handles for as long as the job's ID is the same.
