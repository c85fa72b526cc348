# O2302: a script that died as it was ending ran again from its start

**Found by** the tester who checks the record of requests against the promises, once.

**How it showed.** All eight lines that its children wrote were there twice, and its result had other draws than its ledger. Nothing said that snapshots had been given up.

**Cause.** That all eight were repeated pointed to its very end. A script's cuts end before its interpreter does, and to open the gate told the node that the chain was behind. A death between that and the process's exit left only a replay.
The record itself does not show this, but a program that dies just there has the same symptom.

**Fix.** An ending script has a last cut, and opens the gate without that notice. The notice is sent only ahead of a request that adds to the history after all.

**Test.** `jobs/script_dies_as_it_ends.py`.

**Cost.** One more cut at most.

**What is left** is listed under [R540](R540-no-cut-can-be-had.md): a finalizer that makes a call or a logged change at that point can have no cut.

**That fix was incomplete,** as CI showed in one run of three. A log of the node's requests had the notice just after the last cut, followed by a turn of the main thread. Turns and inputs wait in the worker for its next
request, and that cut had left them there. Now the inputs are sent ahead of it, and later turns wait for the notice instead of causing it. `script_with_a_daemon_dies_as_it_ends.py` has both.

## Finalizers

A finalizer's change still outdated the last cut, so a death after it ran the script's children again. An unclosed file is enough for that. No cut can be taken once the interpreter is ending, since no other thread gets it and no import works.

| Option | Why, or why not |
|---|---|
| Give a process that goes on from the last cut the inputs that were logged after it | A chain would need a place in every input stream, which is a new stored format |
| Hold the daemon threads back as a loan of the interpreter does, and finalize early | A finalizer that joins one would hang. Python ends such a thread instead |
| Let go of all of the script's data ahead of the last cut, unless it has a daemon thread | Built first. A second reading broke it twice with no fault: by a `sys.stdout` that writes to a global, and by a C thread's callback |
| **Let go only of the globals that none of its functions names, if it has cuts and has had no threads** | Chosen. No code that can still run will miss those |

All other finalizers still run late. A death after one has changed something leads to a replay, which raises if it comes to a child's changes, to other bytes or to a new unlogged name.
The tests are `scripts_finalizer_runs_its_children_again.py`, `ending_script_loses_its_streams_global.py` and `late_finalizer_has_a_folder_made_again.py`.
