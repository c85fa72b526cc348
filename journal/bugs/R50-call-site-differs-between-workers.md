# R50: a re-run applied its calls twice if only one of its workers had ever mapped a file

A task sent an actor dicts that threads had filled, in another order each time. Its worker died after five, and the re-run applied those
again, with a warning that it had left them out. It showed only under a mixed load.

**Found by** [the promise check](../audits.md#the-promise-check).

**Cause.** A call with other values is matched by its call site ([R2](R2-calls-applied-twice.md)), a hash of the stack as far as the worker's own
first frame. But a worker wraps `Session.submit` for good once a step has mapped a file, read a huge one, or started threads that take turns.
The wrapper was then that first frame, so the stack was empty in that process, and whole in the next.

**Fix.** The worker's frames above the caller's are passed over (`users_stack` in `crates/recorder/src/host.rs`). So the calls of an actor that has
threads now have their own sites too, where all of them had one.

**Test.** `tests/bugs/run/worker_that_mapped_a_file_applies_calls_twice.py`.

**Cost.** Such workers now hash their stacks, as the others do: not measured.
