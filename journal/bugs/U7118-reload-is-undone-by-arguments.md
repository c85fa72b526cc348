# U7118: reload is undone by arguments

**Found by** a tester of 0.3.0. WRONG answer, silent. No fault. A script defines a policy, as a class or a function, and passes it to tasks or to an actor. The job pauses, the policy is edited, and `upwell resume --reload` says "The job goes on, with the edits". The old policy goes on: - An actor that is given one `put` instance runs the edit for one call. The next call's argument puts the old methods back. - Tasks that are given that instance never run the edit. - Calls that were queued with a script's function as their argument run the old function, and so does the failed call. Each should give [0, 1, 2, 30, 40, 50], or `--reload` should refuse. With `--control` the policy is in a module, and all three are right.

**Cause.** Only the definitions that came with a task's code were mended. cloudpickle sets a class's methods again with each value.

**Fix.** All that arrives by value is mended as its pickle ends. Applying an edit twice changes nothing.

**Test.** `tests/bugs/mending/reload_is_undone_by_arguments.py`.
