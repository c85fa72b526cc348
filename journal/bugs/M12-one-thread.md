# M12: reserved cores get one thread

**How it showed.** A task with `num_cpus=4` has one thread in NumPy.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The template fixes the libraries' own variables at 1, which outrank `OMP_NUM_THREADS`, and loads NumPy before a task's
number is known.

**Fix.** Only `OMP_NUM_THREADS` is set. The template still loads NumPy with one thread, and a worker that is due more resizes it through `threadpoolctl`.
A process now serves jobs of one number of cores, since PyTorch and Numba count theirs once. A template for each number would have needed no dependency, but each node would then start Python again for its first wide task.

The net already lets the threads of OpenBLAS and OpenMP pass, so such an actor is still replayed. A program that the first release began keeps one thread, or its replay would give other sums.

**Tests.** `tests/bugs/scheduling/reserved_cores_get_one_thread.py`, `threaded_sums_survive_a_death.py`, and one for PyTorch in `tests/test_environments.py`.
