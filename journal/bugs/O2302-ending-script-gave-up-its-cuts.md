# O2302: a script that died as it was ending ran again from its start

**Found by** the tester who checks the record of requests against the promises, once.

**How it showed.** All eight lines that its children wrote were there twice, and its result had other draws than its ledger. Nothing said that snapshots had been given up.

**Cause.** That all eight were repeated pointed to its very end. A script's cuts end before its interpreter does, and to open the gate told the node that the chain was behind. A death between that and the process's exit left only a replay.
The record itself does not show this, but a program that dies just there has the same symptom.

**Fix.** An ending script has a last cut, and opens the gate without that notice. The notice is sent only ahead of a request that adds to the history after all.

**Test.** `commands/script_dies_as_it_ends.py`.

**Cost.** One more cut at most.

**What is left** is listed under [R540](R540-no-cut-can-be-had.md): a finalizer that makes a call or a logged change at that point can have no cut.

**That fix was incomplete,** as CI showed in one run of three. A log of the node's requests had the notice just after the last cut, followed by a turn of the main thread. Turns and inputs wait in the worker for its next
request, and that cut had left them there. Now the inputs are sent ahead of it, and later turns wait for the notice instead of causing it. `script_with_a_daemon_dies_as_it_ends.py` has both.
