# L6: a threaded parameter server with no lock died for good

**How it showed.** After a node's death its replay gave other replies, and it was ended.

**Cause.** A call was preempted inside NumPy after a tenth of a millisecond, so two calls added to one array in an order that was not recorded.

**Fix.** In an actor that has reserved one core or none, a threaded call keeps its turn for as long as the kernel says that it is computing, up to 0.1 s of processor time between two of its waits
(`_worker/overlap/activity.py`). One that waits in a library still lets the others run.

**Tests.** `hogwild_server_dies.py`.

**Cost.** Such calls no longer use cores that their actor has not reserved. In `python -m benchmarks.overlap`, four threads with NumPy on 200,000 numbers fell from 790 calls a second to 360, and
on 20,000 they lost nothing. Each figure is of one run on a busy machine. The same rule for the threads of an executor cost two thirds of their rate, so they were left out.

## Still open

Calls still race if the actor has reserved several cores (`hogwild_server_on_two_cores_dies.py`), if they compute for longer, or in an executor's threads. A race cannot be recorded. To hold each reply until
an image at a lull would make every call wait a tenth of a second. Take a lock.
