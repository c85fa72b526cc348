# S7014: threaded actors first change raises

**Found by** a tester of 0.3.0. A threaded actor names a folder by a native draw. Its worker is killed while its first such call waits for a snapshot. The call fails. Takes: one ordinary fault, in a window of the actor's first change. Seen: `NondeterminismError: ... it came to a change to ... in place of those that it had made`, though no folder had been made, and nothing had been shown. The actor's other calls succeed. Two of three whole runs of promises/run.py met it. Right: the call is run again with a new draw, as in a plain actor.

**Cause.** The draw had armed the gate, which is then ajar until the next output, and lets inputs and turns pass. The escapes that followed closed it only if it had been open. So a thread that was preempted between noting its change and saving that sent the note to the log with its turn, and no snapshot. A trace of a denser program showed this after 8 and 52 actors.

**Fix.** An escape closes the gate whenever it finds that ajar, and not only when it is the first cause of output snapshots. The tester's other proposal, to refuse only a change that was let through, would have left the same hole for every other input.

**Test.** `tests/bugs/concurrency/threaded_actors_first_change_raises.py`.
