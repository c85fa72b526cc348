# R7164: first thread changes the hash of futures

**Found by** a tester of 0.3.0. WRONG answer, silent, or an ERROR; no fault. A submitted script has futures in a set and in a dict, and then starts its first thread. Its loop round `concurrent.futures.wait` counts results more than once, and `names[future]` raises `KeyError`. A plain actor does the same. Right: 12 results, as with `python train.py`. With `--control` the thread is started before the futures are made.

**Cause.** The first thread begins the turns, and concurrency/blocking.py:179 then replaces `Future.__hash__`. A future that exists already changes its hash, so no table finds it.

**Fix.** A future that the turns did not number has the hash of a plain object, and so keeps the one that it had. See [R7160](R7160-executors-futures-come-in-another-order.md).

**Test.** `tests/bugs/concurrency/first_thread_changes_the_hash_of_futures.py`.
