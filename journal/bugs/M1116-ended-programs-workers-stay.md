# M1116: an ended program's workers kept their memory

**How it showed.** Four workers of 200 MB stayed for good.

**Found by** programs written from public reports about Ray and Dask.

**Cause.** A node kept an idle worker for each core, whoever had used it.

**Fix.** A used worker ends after 30 idle seconds, and an unused one takes its place.

**Test.** `no_worker_of_a_program_that_has_ended_stays`, in the scheduler. `tests/bugs/memory/ended_programs_workers_keep_memory.py`.

**Cost.** A node does not know which programs have ended. So one that rests for 30 s loses what its workers had cached.
