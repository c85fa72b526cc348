# A child's stores to a memory map

## The problem

Nothing sees a store by a child process. The worker's own are [caught by protection](stores-to-maps.md), but a fork's handler of `SIGSEGV` is soon replaced (each of a `DataLoader`'s workers sets one), and a command never had one.
So a recovery started the child again, or resumed it with memory that was older than its file, and it stored again ([F6](bugs/F6-memory-maps.md), [F2900](bugs/F2900-forks-store-twice-after-a-blackout.md), [K671](bugs/K671-what-a-tree-leaves-out.md)).

Five patches had each closed one case: a stretch at each fork, a fork that counted as a store, copies at each turn of an actor that had forked, cuts that waited 2 s for a fork to end, and an exchange that left out 5 s of the file.
A fork that lived longer, a large map, and a map that a child made itself were all still stored to twice.

## Options

All but the chosen were weighed on paper.

| Option | Why, or why not |
|---|---|
| Protect the child's maps too | A `read` into such a map would fail, and the program's own handler would take the fault, with no failure at all. `userfaultfd` cannot hold a store to an ordinary file |
| Hold the map by its path, and no more | It keeps the child's other changes from being repeated, but not its stores |
| Put the file back | It erases what others have stored |
| Give the child private memory, and write that out after each cut | Processes that share a counter would lose updates with no failure at all |
| **A twin of the file in every cut, and a view for the whole restored tree** | It rests on no guess about the kind of child or of parent |

## The rule

`crates/recorder/src/files/children/maps` has it.

1. **No child has a writable map until a cut holds it there.** Its `mmap` is held, and a fork that has inherited one makes such a call first.
2. **Each cut has a twin of those files,** made while the tree stands still.
3. **The worker takes a cut after each call or result that it is given,** and one after each *period*: a second, which doubles to eight while nothing is stored. So what the lost attempt stored is a short continuation of its last cut.
4. **A restored tree whose file differs from its twin has a view in its place.** That is one piece of shared memory for the worker and all its descendants. Each byte that they change goes to the file.
5. **The view ends** once no byte differs, or no child has it, or the tree has run for two periods and 5 s with no fewer bytes differing. Time spent waiting for a core does not count. The worker's next call or result waits for that.
6. **A tree that lives on is first shown the bytes that still differ,** for as long again. If it changes one of them the step raises, since that byte may have been its own, which it could not reach without another's.

A cut during a view takes it for the file, so a second failure finds the same bytes in doubt.

The children must not run before they have the view, but only the thread that restored them traces them, and it is not the one that settles in. So each is *parked* in a wait, with its registers in its own memory, and whoever stops it next puts those back.
The calls that a tracer has a child make carry a mark that its filter lets through, since nobody answers during a pause.

## What it costs

A cut for each such fork and each such `mmap`, and for each call or result while the child lives. Each cut reads the files through. Work whose children have no writable map pays one look at a flag. A recovery whose file another process has changed, and whose children live on, takes 14 to 42 s more, and [longer on a crowded machine](bugs/F6-memory-maps.md#a-recovery-that-outlasts-its-programs-40-s).

## Wrong guesses

- **That every result could wait for a cut.** A cut fetches its base by a result of its own, and so waited for itself.
- **That a cut could wait for the view's end.** A parent whose next message to its child needed a cut would have waited out the view, and the child would then have stored again. This was seen on paper.

## A second reading

Its thirteen programs found four faults.

| What | Outcome |
|---|---|
| A child that takes turns with the script counted 55 for 40. Its view never showed the script's next number | Rule 6: it raises. To be right it would have to start over with that byte put back, which would lose a flag that another process had set and the child only clears (`processes/child_takes_turns_with_the_script.py`) |
| A file that the script shortened killed the worker by `SIGBUS`, as it made the twin | The kernel does the copying (`maps/commands_map_outlasts_its_surroundings.py`) |
| A pause of all nodes failed a task with no retries, since [its command's fence](bugs/F121-thawed-append-after-its-save.md) killed it | Such a command is only stopped. The same program tests it. Other work is still charged a retry |
| A map that `mprotect` made writable had no cut | Any shared map of a file that is open for writing has one (`maps/command_makes_its_map_writable_later.py`) |

Twenty forks in turn, beside a writable map of 200 MB, took 31 to 36 s on a crowded machine, and 17 s in the last release. Each waits for an image with the twin.

## Left

- **Beyond 256 MB** there is no twin, and a recovery that finds the file's date changed raises. So does a replay with no cuts, at a fork that inherits a large map.
- **A byte that a child changes and changes back** between two looks, a millisecond apart, keeps what the lost attempt left there.
- **Bytes that both a child and an outsider change** between the last cut and the recovery lose the outsider's change. Nothing tells the two apart: see [the proof](bugs/F6-memory-maps.md#a-child-and-an-outsider-change-the-same-bytes).
- **A database's table of locks** has no twin, and its child is not held: the file is known by a lock in its folder.
