# M7311: nearly full survivors take one actor a minute

**Found by** a tester. The two machines that are left are 89% full, with about 330 MB free each. A third, with 12 actors of a few MB, is lost for good. They would all fit several times over, but each survivor takes one a minute. Right: all answer within seconds, as they do when the survivors are 80% full (the control).

**Cause.** The first fix of M7303 took every actor for 256 MB, and kept an eighth of the memory free. No release has it.

**Fix.** The reserve is a sixteenth, and [a node learns](../recovering-by-free-memory.md) what its recovered actors take.

**Test.** `tests/bugs/scheduling/nearly_full_survivors_take_one_actor_a_minute.py`.
