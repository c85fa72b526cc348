# K931: a long step could hang for ever as it loaded a library

**How it showed.** `compiled_kernels.py` of `chaos/ordinary` stood still in about one run of eight on a busy machine.

**Found by** native stacks of the stuck worker.

**Cause.** Once a step is a second old, the keeper starts a thread to remind it of savepoints. It did so under the session's lock, and `pthread_create` takes the loader's.
`dlopen` holds the loader's while it opens a file, and the net then takes the session's to record that.

**Fix.** The keeper lets go of the lock first. An image still never has half of such a start, since the keeper is joined ahead of one.

**Test.** `long_step_loads_a_library.py`.
