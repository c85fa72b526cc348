# A2: three kills during one wait threw away a step's inputs, and its calls were applied twice

**How it showed.** A task placed five orders with random IDs and waited. After three kills of its worker the actor had ten.

**Found by** the audit of `d39d859`.

**Cause.** Three deaths at one point were taken for proof that the inputs were to blame, and the whole tape was erased.

**Fix.** The guess is gone. A worker that ends itself says so first, from the thread that does it: `client/src/worker/last_words.rs` sees faults and
C's `exit`, and `_worker/exits.py` sees `os._exit` and signals to itself. Any other death is a kill, and changes no input. Code that ends itself gets
three exact re-runs before it forgets anything, and must then repeat its logged calls exactly or leave them out.

A process that ends by C's `_exit`, or by an alarm, says nothing. So the news of a busy worker's death waits, for up to half a second, until its template has
reported the exit status (`runtime/src/sessions/deaths.rs`). An exit, or a signal that a process brings on itself, is its own doing. The status alone would not do: it names no
thread, and is the same for `kill(getpid(), 9)` as for the kernel's. A task that calls `exec` says so first too.

C's own `kill` and `raise` say so too, for SIGKILL and SIGTERM, by stubs on x86-64 with glibc (`python/src/noise/acts.rs`). A SIGTERM that is blocked does not count, since a handler may be passing on another's.

Code that had a command send it SIGKILL or SIGTERM was taken for killed, and so was never shown its marker (`tests/bugs/steps/task_has_itself_killed.py`).
Nothing tells anybody who sent a SIGKILL. To show the marker after kills too would lose the claim of a task that had been killed from outside, which is this very bug.

A handler of SIGTERM that looked for the worker among the sender's ancestors was tried. It got a task past three such commands, and not past `kill -9`. It was left out, since every worker and
each of its forks would have had it: a library that handles SIGTERM, and then calls the handler that it found, would end a process that now goes on. That harm was reasoned, and not run.
The trap of [O17](O17-script-ends-by-signal.md) has since avoided it for scripts. To give that to every worker has not been tried.

A job's children now have a seccomp filter for their changes to files. It holds each call that sends a signal too, so the worker says its last words first (`files/children/signals.rs`).

With no cluster, the commands and forks of a retry get a filter for signals alone (`task_with_no_cluster_has_itself_killed.py`). A first attempt has none, so that kill costs a retry.

**Still open** for a child with no filter: one started in `unrecorded`, one that names `sudo`, any on an older kernel, and with no cluster one that is started in another way.
The filter needs `no_new_privs`, which breaks `sudo`, so it was not given to those for this alone.

**Tests.** `tests/bugs/steps/kills_in_one_wait_repeat_calls.py`, `kills_in_one_wait_corrupt_actor.py` and `fresh_inputs_disagree_with_calls.py`,
`marker_before_a_silent_exit.py`, `native_code_kills_its_own_process.py`, and `tests/test_crashes.py`.

**Cost.** The request `Op::Dying` is new, and `Record::Stumble` is gone. Code that always crashes, and has saved inputs, runs up to four times for each retry.
