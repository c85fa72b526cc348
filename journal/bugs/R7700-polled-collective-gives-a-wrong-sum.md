# R7700: polled collective gives a wrong sum

**Found by** a tester. WRONG, in silence. One ordinary fault: a member's worker is killed, or its node. Two plain actors all-reduce with `async_op=True`, and wait until `work.is_completed()`. One is killed. The other's call returns its own tensor as the sum, with no error and no warning of it, and later sums are wrong on both: the group is never formed again. With `--wait-all` they use `torch.futures.wait_all`, and skip a step whose collective raises, with the same outcome. Right: both are replayed, and every sum is 2. The control kills nothing.

**Cause.** `_WAITS` (_worker/effects/processes/process_groups.py) lists the places where a lost peer's error first comes to Python. It lacks `Work.is_completed` (true for a failed collective), `futures.wait_all`, and by reading `Future.value`, `done` and `then`. Once the survivor has replied, no replay of the group can match.

**Fix.** Every way to learn that a collective has ended now looks for its error first. The futures of `Work.get_future()` are of PyTorch's native class, which had no guard at all.

**Test.** `tests/bugs/processes/polled_collective_gives_a_wrong_sum.py`.
