# M2801: actors that were crowded out paused for minutes beside an empty machine

**Found by** the tester of the core, in the fix for [M2500](M2500-actors-kill-each-other.md).

**How it showed.** A dead machine's actors landed on a small one. The seventh to be killed there waited 64 s before its first move.

**Cause.** The pause doubled with each kill on the node, whoever the victim was.

**Fix.** It doubles for each work item by itself.

**Test.** `scheduling/crowded_actors_pause_beside_an_empty_machine.py`.

**Cost.** Actors that really fit nowhere kill each other more often before their pauses grow long.
