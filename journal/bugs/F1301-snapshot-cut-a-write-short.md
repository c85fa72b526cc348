# F1301: a snapshot cut a blocking write short

**Found by** a review of the worker's design.

**How it showed.** With no fault, a native thread's `write` of 1 MB to a pipe returned after 64 kB.

**Cause.** Threads are stopped by a signal. Waits were made to go on, but the kernel returns the count of a call that has moved some bytes.

**Fix.** The call's stub moves the rest, and returns the sum (`transfers.rs`). That covers each form of `write` and `send`, `sendfile`, `MSG_WAITALL`, batches of datagrams, and large reads of entropy.

**Tests.** `snapshot_cuts_a_native_write_short.py`, and `tests/interception/test_blocking.py`, which blocks in forty ways under a stream of snapshots.
