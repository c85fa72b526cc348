# Scripts as jobs

**Problem.** A driver is never replayed, so a script dies with its machine even though its saved work does not.

**Design.** `upwell submit` sends the script's text to a worker, which runs it as `__main__`. It is then a step with a
history, and recovery needs nothing new. The job's ID is the ID of that step's result: its status and its output.

It is one call to an actor of its own, not a task. A script takes over `__main__`, `sys.argv` and descriptors 1 and 2, while
a task's process is reused, and may be shared while the task waits. The actor asks for no CPU, as a driver takes none.

**Left out.** Output is returned at the end (the last 16 MiB of each stream), not streamed. What the script's tasks print goes
to the submitter, and so is seen only with `--wait`. Modules beside the script are not sent.
