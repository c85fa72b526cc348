# F6: an update to an actor's memory map was applied twice

**How it showed.** An actor with 16 MB of state counted 20 calls in a map, lost its node, and then counted 40. A small one that died inside a call answered 1, 2, 4.

**Cause.** The checkpoint with each reply was given up above 8 MB of state. And nothing undid what an unanswered call had written.

**Fix.** That checkpoint goes at any size. What a map holds is saved when it is made, as a call begins and after each `get` or `wait`, and a re-run works on a view of that
(`_worker/inputs/maps.py`). When it has caught up, only the words that it changed go to the file, so the writes of others stay.

A private map for every call was not used. With no failure at all, it would hide the actor's writes from other readers of the file, and theirs from it.

**Tests.** The programs of F6 in `tests/bugs/files`, `test_a_call_that_was_cut_short_adds_to_a_map_once_and_keeps_what_others_wrote`, and `mapped_dataset` in `chaos/ordinary`.

**Cost.** A copy of the map and a save, for each call and each wait. Not measured.

**What is left.** A map of over 8 MB, or 128 kB in a task, and one of an actor with threads have no view, so a step that is cut short may add to them twice. A word that the lost
attempt had changed, and that the re-run leaves as it first was, keeps the lost attempt's value.
