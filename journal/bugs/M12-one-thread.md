# M12: reserved cores get one thread

**How it showed.** A task with `num_cpus=4` has one thread in NumPy.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The template fixes the libraries' own variables at 1, which outrank `OMP_NUM_THREADS`, and loads NumPy before a task's
number is known.

**Still open.** `tests/bugs/limits/reserved_cores_get_one_thread.py` shows it. No fix has been tried.
