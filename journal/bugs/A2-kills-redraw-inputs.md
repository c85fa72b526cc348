# A2: three kills during one wait threw away a step's inputs, and its calls were applied twice

**How it showed.** A task placed five orders with random IDs and waited. After three kills of its worker the actor had ten.

**Cause.** Three deaths at one point were taken for proof that the inputs were to blame, and the whole tape was erased.

**Fix.** The guess is gone. A worker that ends itself says so first, from the thread that does it: `client/src/worker/last_words.rs` sees faults and
C's `exit`, and `_worker/exits.py` sees `os._exit` and signals to itself. Any other death is a kill, and changes no input. Code that ends itself gets
three exact re-runs before it forgets anything, and must then repeat its logged calls exactly or leave them out.

The exit status was not used. It reaches the node after the socket has closed, cannot tell `os.kill(os.getpid(), 9)` from the kernel, and names no thread.

**Tests.** `tests/bugs/retries/kills_in_one_wait_repeat_calls.py`, `kills_in_one_wait_corrupt_actor.py` and `fresh_inputs_disagree_with_calls.py`,
and `tests/test_crashes.py`.

**Cost.** The request `Op::Dying` is new, and `Record::Stumble` is gone. Code that always crashes, and has saved inputs, runs up to four times for each retry.

Still open: a process that ends by C's `_exit` or `kill`, by an alarm or by `exec` is taken for killed. So it never forgets an input, and does not get past
a marker (`tests/bugs/retries/marker_before_a_silent_exit.py`). The exit status would tell some of these apart, if the node waited for it.
