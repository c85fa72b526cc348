# U7119: reload gives lambdas each others code

**Found by** a tester of 0.3.0. WRONG answer, silent. No fault. A module has a table of reward terms, a lambda on each line, and an actor holds the one that it was configured with. While the job is paused, a term is added at the top of the table. After `upwell resume --reload` the actor's "speed" term computes the new "upright" term. That is the answer of neither the old code nor the new. "speed" was not edited, so the rewards should stay [0, 1, 2, 3, 4, 5]. With `--control` the term is added at the bottom, and they do.

**Cause.** Namesakes were matched by their lines when their number had changed.

**Fix.** They go by their order only if none has been added, removed or moved, and else by their code (`successors.py`). The table's statement has run, so this edit is refused.

**Test.** `tests/bugs/mending/reload_gives_lambdas_each_others_code.py`.
