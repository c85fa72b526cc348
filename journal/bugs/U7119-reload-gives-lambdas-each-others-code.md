# U7119: reload gives lambdas each others code

**Found by** a tester of 0.3.0. WRONG answer, silent. No fault. A module has a table of reward terms, a lambda on each line, and an actor holds the one that it was configured with. While the job is paused, a term is added at the top of the table. After `upwell resume --reload` the actor's "speed" term computes the new "upright" term. That is the answer of neither the old code nor the new. "speed" was not edited, so the rewards should stay [0, 1, 2, 3, 4, 5]. With `--control` the term is added at the bottom, and they do.

**Cause, from reading.** `_successor` (python/upwell/_worker/steps/edited_file.py:195) pairs namesakes by their order if there are as many, and otherwise by their first line. A code object's equality includes its line, so an unedited lambda that has moved matches only the stranger that now has its line. Swapping two entries swaps their code in the same way. `upwell replay` uses the same function (not tried).

**Fix.** None yet. The tester proposed: match by the syntax tree without positions first. Refuse the reload if an edited namesake has no one certain successor.

**Test.** `tests/bugs/mending/reload_gives_lambdas_each_others_code.py`.
