# S7014: threaded actors first change raises

**Found by** a tester of 0.3.0. A threaded actor names a folder by a native draw. Its worker is killed while its first such call waits for a snapshot. The call fails. Takes: one ordinary fault, in a window of the actor's first change. Seen: `NondeterminismError: ... it came to a change to ... in place of those that it had made`, though no folder had been made, and nothing had been shown. The actor's other calls succeed. Two of three whole runs of promises/run.py met it. Right: the call is run again with a new draw, as in a plain actor.

**Cause, from reading.** The note of the change that is about to be made (replay/outside.py:211, `_is_another_change`) reaches the log with the actor's turns, ahead of the output snapshot that is to cover it. The replay draws anew, finds that note and no snapshot in reserve, and refuses (outside.py:381). It may also be what was never explained as c1.

**Fix.** None yet. The tester proposed: refuse only if the earlier change was released to be made. Or hold its note back with the snapshot.

**Test.** `tests/bugs/concurrency/threaded_actors_first_change_raises.py`.
