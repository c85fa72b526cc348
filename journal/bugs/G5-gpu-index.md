# G5: a recovered actor is given another GPU index

Still open.

An actor that keeps `cuda:{get_gpu_ids()[0]}`, and sees all of its node's devices, may share a device with another after a recovery (`recovered_actor_shares_a_gpu.py`).
The scheduler chooses afresh, and the checkpoint has the old index. Nothing has been tried. What is left to try is to save the indices with an actor that has asked for them,
and to place it only where those are free. Until then, leave `CUDA_VISIBLE_DEVICES` to Upwell and use `cuda:0`.
