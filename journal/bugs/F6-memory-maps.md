# F6: an update to an actor's memory map was applied twice

**How it showed.** An actor with 16 MB of state counted 20 calls in a map, lost its node, and then counted 40. A small one that died inside a call answered 1, 2, 4.

**Found by** the audit of `d39d859`.

**Cause.** The checkpoint with each reply was given up above 8 MB of state. And nothing undid what an unanswered call had written.

**Fix.** That checkpoint goes at any size. What a map holds is saved when it is made, as a call begins and after each `get` or `wait`, and a re-run works on a view of that
(`_worker/inputs/maps.py`). When it has caught up, only the words that it changed go to the file, so the writes of others stay.

A private map for every call was not used. With no failure at all, it would hide the actor's writes from other readers of the file, and theirs from it.

**Tests.** The programs of F6 in `tests/bugs`, `test_a_call_that_was_cut_short_adds_to_a_map_once_and_keeps_what_others_wrote`, and `mapped_dataset` in `chaos/ordinary`.

**A hole in that fix.** A task's map had a view only up to 128 kB, since its copies added up. A task that added scans to a grid of 32 MB added them twice. Now only the first
copy is whole, and each later one has the pages that have changed.

**Cost.** A copy of the map for each call, and a search of it and a save for each wait. Not measured.

**Actors with threads or coroutines** had no view (`threaded_actor_counts_in_a_map.py`). Now each turn of a call is a stretch: it begins by saving the pages that have changed, and a replay has one view
until the last turn in the log is over. That costs a search and a save for each turn, in an actor that has a writable map of up to 32 MB. To keep the view until the open calls had finished
was tried first, and hid from them what their own tasks had written. The test is `test_overlapping_calls_add_to_a_map_once_and_see_what_others_wrote`.

**An actor's own thread** had its writes made again (`thread_counts_in_a_map.py`). Its turns are now stretches too. A thread that took a lock and slept 5 ms in each round then needed 15 ms for one, on a crowded machine.

**So had its own coroutine** (`coroutine_counts_in_a_map.py`). Each time that one goes on is now a stretch too. An actor whose coroutines went on 1,800 times, with one recovery, took 7 to 12 s
where it had taken 4 to 5, on a crowded machine. Only an actor with a writable map pays that, but [it can be far more](F258-fixes-that-slow-programs.md).

**Large maps.** One of over 32 MB in a task, or 8 MB in a plain actor, has no view: to copy it would make the usual task, which fills its own slice, too slow to use. Up to 1 GB, the log now says which stretches
were completed, and a replay maps the file privately for those, so their writes are not made again (`task_counts_in_a_huge_map.py`). That costs a sync and a save for each wait.

**A large map that the step had made itself** was added to twice, since its replay did not empty the file again. Such a file is all but empty, so what it holds is saved, at any size.
A replay puts that back, unless a call, a command or a pool may have written there since (`_worker/inputs/fresh_maps.py`).
The test is `test_a_large_map_that_its_task_had_made_is_begun_afresh_unless_another_has_filled_it`.

**Still open.** In any other large map, the writes since the last wait are made again (`task_adds_to_a_huge_map_between_waits.py`), and a replay reads what is there now. To give every map of up to 256 MB a view was tried, and made that program right.
But twelve tasks that each filled 1 MB of a map of 200 MB then took 11.8 s and not 0.13, on a crowded machine, and each had 836 MB and not 37. One for each core would exhaust a machine.
To save each page before its first write
would need it protected, and then a system call that writes there would fail. What an actor's own thread writes to a map of over 1 MB may be written again too, since it has no room for a whole copy: that happened in one trial of three.
That goes for its own coroutine too. What a bare callback on its loop writes may be at any size, and nothing has been tried for that. A word that the lost
attempt had changed, and that the re-run leaves as it first was, keeps the lost attempt's value.

**The later fix: protection.** A large map is now read-only as each stretch begins. The first store to a block faults, and the block's bytes are saved before it goes on (`files/protected.rs`, `large_map_is_stored_to_once.py`).
The net made that possible, since it opens a block ahead of any system call that would write there. A sweep opens twice as much each time, up to 8 MB, and zeros take no room. The cost was not measured.

A private map that is written back after each save was weighed too. It needs no old bytes, but two processes that share a map under a semaphore would lose each other's updates with no failure at all.

An actor with threads or coroutines has no protection. Its cuts now hold the map in place, so only the stores since the last are repeated (`async_call_adds_to_a_huge_map.py`).

Its small maps still refuse cuts. Each turn saves such a map, and so waited for a cut: 120 calls with two recoveries took 20 to 38 s and not 8, and their checkpoints fell behind.

**The latest fix.** [Every map is now protected](../stores-to-maps.md), for every thread, and a cut stands in where no tape will do. The tests are `every_strand_stores_once.py` and `every_way_of_storing_is_once.py`.

**With no cut, a repeat is now warned of.** A store that neither a cut nor a copy covers names its file in the input log, and a later attempt that comes to it tells the driver. A recovered actor that can have no cuts does so at any such store,
since its threads may have made them between its calls (`tests/interception/test_unsaved_changes.py`). To fail was weighed, but most stores do no harm twice.

**Still silent** is a store whose place rested on a race. The bytes that stay in doubt would show it, but they show every other process's stores too, so each recovery beside a shared counter would warn.

## A child's stores to a small map

A map whose file was still open had begun no stretch, so a replay's child had no view. A fork now begins one (`maps/childs_store_to_a_map_is_made_twice.py`).
Such a child kept its view after its parent had gone back to the file. It now stands still while the parent publishes, and goes back too (`maps/replays_child_keeps_a_private_map.py`). A recovery waits a second for a child that has ended.
Work with cuts now begins a stretch at every fork, since a restored process has the file itself (`maps/childs_store_after_an_output_snapshot_is_made_twice.py`).
A parent could also go back to the file before its new child had stored anything. It now waits, for up to 5 s, while a child lives and bytes are in doubt.

## Threads that race

Threads that shared out their jobs otherwise after a recovery left the lost attempt's stores in place (`maps/racing_threads_store_twice.py`). Private stores until the next cut would break a counter that processes share under a semaphore.

A thread that takes the GIL from another now closes the blocks, so the next store has a cut. A restored process lets no thread do that until its views have ended, so the one that was storing makes the same stores (`files/protected/preemption.rs`).
That costs a cut for each such turn, which therefore lasts 50 ms and not 5. Not timed.

A thread that gives the GIL up by itself closes nothing. Otherwise threads that fill a map by NumPy would need a cut for every row.

## Forks of an actor with threads or coroutines

The promise check found 17 stores for 13 calls. Such an actor left its maps to cuts, and no fork's store waits for one (`maps/async_actors_child_stores_twice.py`, `maps/threaded_actors_forks_share_its_map.py`).

From its first fork on it has copies too, at each turn and each fork, as one with no cuts does. That costs a search and a save for each turn. Four more things were needed.

- A process that goes on from a cut between the copy and the fork is given a view.
- No copy is made while a fork lives, and cuts are then kept in reserve. Either might have that fork's store or not.
- A view stays for as long as a fork shares it, and exchanges its changes with the file at each turn. To end it left a long-lived reader with stale bytes.
- For 5 s that exchange leaves out what the file held at the fork. Without this it gave the child its own earlier store, in 10 runs of 16. The limit is a guess, as it is for a plain actor.

**A task's other threads** began no stretch at a fork (`maps/threads_child_stores_twice.py`). Such a fork now counts as a store to all of each small map, so its cut has their twins. Later cuts wait up to 2 s for that fork to end, as they do for the main thread's.
One that lives longer may silently repeat what it has stored since the last snapshot (`maps/long_lived_forks_store_is_repeated.py`, from the tester of this fix).

## Switches that closed nothing

**Found by** a whole run of the tests: `maps/racing_threads_store_twice.py` counted 3 jobs twice. On a crowded machine one kill in 17 then did the same to 14. No later fix had caused it.

**Cause.** The blocks were closed by the thread that was *woken* after a request for the GIL. But another may take it first, as its own wait times out. A request could also outlast the opening of the blocks.
And in a restored process the engine's threads could still ask, after which any of the program's might have it.

**Fix.** The request itself closes the blocks. Nobody may make one between a store's cut and its opening, or in a restored process that has yet to catch up, unless a store waits for a cut.

**Cost.** A thread that keeps the GIL through one long store now has a cut for each turn. A turn lasts as long as its cut took, from 50 to 250 ms, so that a slow machine does not spend all its time on them.

## Every child

The promise check found two more children that stored twice: a task's second fork (`maps/second_child_stores_twice.py`), and an async actor's. The patches for forks above, from "Forks of an actor with threads or coroutines", have given way to [one rule](../childrens-stores.md) (`maps/every_child_stores_once.py`).
Work with no cuts keeps the stretch that begins at a fork, and the view that its replay lends. Where it has no copy, the file's date is logged at the fork, and a replay that finds another raises (`maps/fork_with_no_snapshots_stores_once.py`).

**Still open.** A map of over 256 MB has no twin, so its recovery raises (`maps/child_stores_to_a_map_with_no_twin.py`).

## Time limits, and races that stay

A view ended after 2 s with no progress, by the wall clock, so a starved process gave it up too soon. Only the time in which no thread waits for a core or a disk now counts (`files/stopwatch.rs`), and the driver is told of a wait of 10 s.
The lost attempt's blocks were open for an eighth of that at most. To wait with no limit was weighed: bytes that another process has stored stay in doubt for ever, and a thread that polls for them would hang.

With no cuts nothing bounds what a lost fork has stored. So if its replay's fork still lives after 5 s of such time, and bytes are in doubt, the step raises.

Threads that race in native code may store elsewhere than the lost attempt's did. If two have stored to a restored view with no cut between, and bytes between their lowest and highest stores are left in doubt, the step raises too (`files/protected/races.rs`).
`maps/native_threads_race_in_a_map.py` raised in four runs of four. To raise for any byte in doubt would have failed tasks that only fill neighbouring slices.

## A fork by native code

It ran none of Python's hooks, so no cut held it, and five ways of forking all counted 2 for 1 (`maps/native_fork_stores_once.py`). Handlers of `pthread_atfork` now do what those hooks do (`files/protected/native_forks.rs`).
Its fence is the supervisor's: one of its own needs a thread, which made the fork's `unshare` fail. A bare system call runs no handlers either. But its child's maps are still closed, so it announces itself at its first fault. With no cuts, a fork by one of Python's threads has its file's date logged, and one by a library's thread counts as an unsaved store. A replay raises for either.

An extension that kept the GIL while it waited for such a child hung: the child's call waited for a cut, and that for the GIL. The thread that answers children now has the GIL lent meanwhile, which takes a second.

**Cost.** Such a fork now waits for a cut, as Python's does. On a crowded machine an actor with a map made 28 in 35 s, where it had made 201, and `os.fork` made 6 in 12 s.
A child that went on running Python with no `PyOS_AfterFork_Child` hung in two runs of about ten. The cause was not established: one of the engine's threads may have asked for the GIL just then.

## Answered calls with no snapshots

Three causes, in an actor that saves itself. Six cases counted 5, 5, 5, 5, 5 and 4 for 3 (`maps/answered_calls_store_once.py`).

| Cause | Fix |
|---|---|
| A map that `__upwell_restore__` had made was unknown, so every replayed call stored again, in silence | Maps are protected while an actor is unpickled |
| A thread's store to a large map was in no log | Such a store counts as nondeterminism, so the reply has a pickle |
| An actor that cannot be pickled either replays its forks and threads | The call's end logs that its forks have ended, and a replay's then have private memory for whatever is no view. A call with threads completes its stretch, so all of the map is private |

At first a fork completed the stretch too. A second reading found an actor that died of that, since its replay no longer had the views.

**Given up: a fork that outlives its call,** or that native code has made, in an actor with neither snapshots nor pickles, beside a large map. A private map would hide all its later stores. The replay compares the file's date, and warns.
To end the actor there was tried (`notices.diverge` in `_compare_dates`). An actor whose fork only serves reads of a map that the script fills, as a loader's does, then died, where it answers rightly now. The date shows that somebody has stored, but not who.

## A child and an outsider change the same bytes

No fix is possible. A command adds 1 to a word ten times, and its last cut has 0 there.

| | Before the death | The file | Right in the end |
|---|---|---|---|
| A | The command has counted to 5 | 5 | 10 |
| B | It has counted to 3, and the script has added 2 | 5 | 12 |

No store is a system call, so both leave the same file, cut and log. Both were run, and both end with 10. To raise in B is to raise in A, which is every ordinary recovery of a child that stores.
Only a record of each of the child's stores would tell them apart, and [nothing can hold those](../childrens-stores.md#options).

A second reading found the fixes, the attempts and the proof of the last three sections sound, but for that actor's death, which was mended after it.

## A recovery that outlasts its program's 40 s

`maps/child_adds_to_a_map_twice.py` timed out in about one run of 15 on a crowded machine once [workers ran ahead](../workers-run-ahead.md), and in none of 22 with waiting. It looked like a hang that running ahead had caused.
The same timeout and warning were then had in either mode, and came of the engine's own wait, by [rule 5](../childrens-stores.md#the-rule). The program has no race.

**Cause.** The script sets a flag in the map after the kill, and the child polls for it. The view hides that byte for two periods and 5 s, and two things stretch that on a crowded machine.

- A period is 2 s at the first cut. From the second on it is at least 20 times the last pause, with no limit. So if a second cut comes before the kill, a pause of 0.9 s costs 41 s.
- Time in which any thread waits for a core or a disk does not count. Half of the wait counted on 4 cores, and 35 to 50% on 2.

A copy of the program, with a longer timeout, ran eight at once on a crowded machine. The engine logged each look of `has_overtaken_lost_attempt`.

| Cores, and the kill | Workers | Runs | Period, s | From the kill to the answer, s |
|---|---|---|---|---|
| Any, at once | run ahead | 32 | 2 to 4.9 | 12 to 25 |
| 4, at once | run ahead | 12 | 2 to 8.0 | 11 to 52 |
| 4, at once | wait | 12 | 2 to 6.4 | 17 to 30 |
| 6, after 4 s | run ahead | 4 | 3.9 to 5.7 | 19 to 23 |
| 6, after 4 s | wait | 4 | 3.4 to 5.6 | 18 to 23 |
| 2, after 4 s | run ahead | 4 | 5.9 to 12.3 | 52 to 73 |
| 2, after 4 s | wait | 4 | 5.5 to 17.6 | 50 to 84 |

Each of these answered 1. In the last two rows the time that counted was within a second of two periods and 5 s. One run passed 40 s with the kill at once, as the first failures did: it ran ahead, and had a period of 8 s. Two of twelve had a long period in each mode, which is too few to show a small difference.

**Eased.** A period is now at least 20 times the last pause's processor time, and only three times its length. A pause of 0.9 s that is mostly a wait for cores then costs 10 s, and not 41. A starved tree may spend a third of its time in pauses.
To limit the wait itself would be wrong: the lost attempt may really have run for that period, and its stores would be repeated.
