# G14: an actor with a GPU went on from other weights than it had acknowledged

**How it showed.** It was a documented limit: after a death such an actor replayed its calls, and went on with a warning if they differed.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A GPU adds in no fixed order, so a replay is not exact. PyTorch seeds its generators on a GPU from entropy that was not recorded.
And an actor that used a GPU without reserving it, or that kept a `torch.cuda.Stream`, had no checkpoint.

**Fix.** An actor that has reserved a GPU, or has a GPU's device open, is pickled with every reply, so no finished call is run again. The generators on the GPU are seeded with the CPU's, from the record.
The current device is saved too: at first an actor that had called `torch.cuda.set_device(1)` came back on device 0.
A pickle first waits for every device in use, since one may still be filling a tensor in pinned memory. A stream or an event is then pickled as a new one, so the time between two old events is lost. `checkpoint="pickle"` chooses replays instead, and a state of over 64 MB is named in a warning that says so.

An async or threaded actor was at first always replayed. Now a call that ends while no other is running holds its reply, and wakes the worker's own thread to take a pickle.
That covers later calls too, if they finished first. The node drops it if its worker has yet to replay any.

**Tests.** `test_no_call_of_an_actor_with_a_gpu_is_left_to_a_replay` and the tests after it, in `tests/test_gpus.py`, and `tests/bugs/concurrency/async_gpu_actor_is_replayed.py`. They need no GPU.

**Cost.** Each call waits for a copy of the whole state. On a machine that has a GPU, each call of any other actor also lists its process's descriptors.

## Still open

An actor that cannot be pickled is still replayed (`tests/bugs/pickles/unpicklable_gpu_actor_is_replayed.py`). So is a call that ended while another was running, until the next pickle.
No pickle holds a running call, and to hold the reply until there is none would hang calls that wait for one another's callers.

Nothing has been run on a GPU. PyTorch's deterministic algorithms might make such replays exact, but they are slower, and were not turned on untried.
