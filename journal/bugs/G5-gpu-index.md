# G5: a recovered actor was given another GPU index, so two actors used one device

**How it showed.** Actors that see all of their node's devices kept `cuda:{get_gpu_ids()[0]}`. One that had device 1 was recovered with device 0, and device 1 went to a new actor.

**Found by** the audit of `d39d859`.

**Cause.** The scheduler chose afresh, and the actor's state had the old index.

**Fix.** The indices go into each pickle, and into the constructor's record. Before any user code runs, a recovered worker asks its node for them (`Op::KeepGpus`), and has them if they are free.
If they are taken, `CUDA_VISIBLE_DEVICES` lists the node's devices in an order that puts the actor's own at the old indices. To place it only where those are free would have left it waiting beside an idle GPU.

**Tests.** `tests/bugs/scheduling/recovered_actor_shares_a_gpu.py`, and `test_a_recovered_actors_old_index_leads_to_a_device_of_its_own` in `tests/test_gpus.py`. No machine with two real GPUs was tried.

**Cost.** One more kind of request, and a field in a pickle.

**What no order can mend.** A node that has fewer devices than the old index, where CUDA raises an error. And, when the old index is taken, a library that ignores `CUDA_VISIBLE_DEVICES`, or code that overwrites it.
