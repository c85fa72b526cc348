# R81: an import in a replay took the times and random numbers of its step

**How it showed.** A task logged by loguru, to files that are named by the time. Its first worker had that package already, and its second imported it. The replay gave its files other names, and wrote its lines twice. Nothing was said.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A reading of the clock is known by its line. The package read it while being imported, by the function that it always uses, and so took the first recorded time. A draw from a global generator shifted the stream likewise.

**Fix.** Each import is a branch of its step, named after the module, with inputs and a stream of its own (`_worker/inputs/importing.py`).

That at first put PyTorch's seed in the branch of its import, where a worker that had it already did not look (`tests/bugs/environments/torch_is_imported_by_one_attempt.py`). It is now kept with the step itself.
So is an actor's new seed after a restore: `test_an_actor_that_imports_torch_late_draws_the_same_again` failed until it was.

Two readings depended on the worker in the same way, and are now recorded whole: `psutil.cpu_percent`, and the hardware address in `uuid1`.

**Tests.** `test_what_an_import_reads_takes_the_place_of_nothing_that_its_step_reads` and the next.

**Cost.** A hash for each import.
