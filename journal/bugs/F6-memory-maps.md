# F6: an update to an actor's memory map was applied twice

**How it showed.** An actor with 16 MB of state counted 20 calls in a map, lost its node, and then counted 40. A small one that died inside a call answered 1, 2, 4.

**Cause.** The checkpoint with each reply was given up above 8 MB of state. And nothing undid what an unanswered call had written.

**Fix.** That checkpoint goes at any size. What a map holds is saved when it is made, as a call begins and after each `get` or `wait`, and a re-run works on a view of that
(`_worker/inputs/maps.py`). When it has caught up, only the words that it changed go to the file, so the writes of others stay.

A private map for every call was not used. With no failure at all, it would hide the actor's writes from other readers of the file, and theirs from it.

**Tests.** The programs of F6 in `tests/bugs/files`, `test_a_call_that_was_cut_short_adds_to_a_map_once_and_keeps_what_others_wrote`, and `mapped_dataset` in `chaos/ordinary`.

**A hole in that fix.** A task's map had a view only up to 128 kB, since its copies added up. A task that added scans to a grid of 32 MB added them twice. Now only the first
copy is whole, and each later one has the pages that have changed.

**Cost.** A copy of the map for each call, and a search of it and a save for each wait. Not measured.

**Still open.** A map of over 32 MB in a task (`tests/bugs/files/task_counts_in_a_huge_map.py`), or of over 8 MB in a call that had not replied, has no view. Searching
it at every wait would make the usual task, which only fills its map, too slow to use. Nor has the map of an actor with threads (`threaded_actor_counts_in_a_map.py`). Its calls
have no moment in common at which a view could end, and one that stayed would hide the writes of others. A word that the lost
attempt had changed, and that the re-run leaves as it first was, keeps the lost attempt's value.
