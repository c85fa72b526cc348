# Telling whether a replay submits the same code

**Problem.** A task that runs again must make submissions with the same digests, or its history forks and it steps a
simulator twice. The digest must cover the code. But each process puts its own copy of a function, under its own ID,
and pickling a function again need not give the same bytes: its globals may be caches, and cloudpickle gives every class
that it pickles by value a random ID.

**Options.**
- The code's name. A closure over a different number would then get the answer to another question.
- A hash of the pickle in each worker. It depends on what else that worker has run.
- The function's place in the code that brought it. Rejected on paper: cloudpickle overwrites a class's methods each
  time that the class arrives, so which copy a task sees also depends on what ran before.

**Choice.** A fingerprint is fixed where the code is defined, and travels with it. A driver is never replayed, so it
draws one at random. A worker uses the module and name of code that it imported, and hashes the pickle, less the
classes' random IDs, only for code that is defined inside a task.

**Classes in arguments.** An instance of a class defined *inside* a task carries the class's ID, so a replay forked.
Leaving the ID out of the digest would not do: the replay would then read old results whose class is not its own, and
`isinstance` and dataclass equality would fail. So a worker derives the ID from the step, the class's name, how many of
that name the step has pickled, and the class's contents. That means replacing one private function of cloudpickle's,
whose major version is therefore pinned. A class that first appears in a task's result leaves the step out of its ID,
since lineage recomputes a result under another task ID and compares digests.

**What is left.** A class that cannot be imported by its name, and that outlives the step which first pickled it (say in
a module's cache), keeps that step's ID in that worker, and can still make another step's replay fork.
