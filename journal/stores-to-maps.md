# Stores to memory maps

## The problem

No system call shows a store, so a recovery found its own in the file, and made them again ([F6](bugs/F6-memory-maps.md)). There were four cures, each with a limit: a copy of a small map for each stretch, another for each turn
of an actor's threads, a cheap one of a map that was all but empty, and protection of a large one's blocks. Threads had none above 32 MB, a bare callback none at all, and protection ended at a fork or after 256 MB.
`shared_memory`, a file that was mapped twice and a map whose file stayed open were mostly not seen.

## Options

| Option | Why, or why not |
|---|---|
| Put the file back as the checkpoint had it | It erases what others have stored ([K255](bugs/K255-restore-overwrote-shared-memory.md)). Nothing shows whether any have: a store to a dirty page leaves no date |
| Store to private memory, and write that out after each cut | Exact through any race. But with no failure at all, two processes that share a counter under a semaphore lose updates |
| The same while a lease shows that nobody else has the file | The engine's own reads break it, a frozen holder keeps each opener for 45 s, and NFS has none |
| A cut for each store | 10 ms an instruction |
| **A save ahead of the first store after anything new** | What follows until the next is a function of that save, so a recovery makes the same stores |

## The design

A writable map is protected from its `mmap` on, at any size and for any thread (`crates/recorder/src/files/protected`). It is closed by each input, each system call that is not harmless, each change of turn, and a quarter of a second after a cut.
The next store waits for a cut, which holds a twin of the blocks that are then opened. A plain step's tape stands in for the cut until the step has made an output or has waited, so a task that fills its slice takes no image.

A recovered process sees the twins in place of those blocks. It writes to the file only the bytes that it stores to, and has the file again at the next point where the lost attempt must have closed the blocks too.

- **An alias** of each map stays writable, so all that reads `/proc/self/maps` still finds one whole mapping, and a view can be ended with no path.
- **Stores to a page in doubt are single-stepped.** Comparing words was wrong twice over. A flag that was set and then cleared stayed set. And two tasks with neighbouring `int32` counters wrote over each other, in the first storm that had them.
- **To give up a file's lock** takes a cut, since the next holder may change the same bytes.
- **The program's handlers** of `SIGSEGV` and `SIGTRAP` are kept aside and called, so `faulthandler.enable()` no longer ends the protection.
- **A read-only map of the same file** is given the views too, and **a write by its descriptor** counts as a store. Workloads with each were wrong until then.
- **A map that native code makes,** as `torch.from_file` does, is protected too, unless the process has a lock on a file in that folder. It is then a database's, and [covered otherwise](covered-changes.md).

The old copies stay for jobs that can have no cut, and for the first release's tapes.

## Numbers

Two jobs with interleaved `int32` counters in one map each made 120 steps, and one of their workers was killed after every 16. Each step also added at a place drawn from the system's entropy. One run each, at a load of about 100, with maps of 16 kB and of 40 MB.

| Host | Kills | Seconds | Right |
|---|---|---|---|
| A plain actor | 14, 15 | 57, 57 | Both |
| A threaded one | 13, 13 | 14, 19 | Both |
| An async one | 13, 14 | 15, 17 | Both |
| A generator | 13, 13 | 13, 16 | Both |
| A task | 3, 3 | 3, 3 | Both |

A coroutine that goes on 500 times beside a map of 30 MB, and stores nothing, was over a hundred times slower than with no map. In seven runs it was then 1 to 27 times slower.

## Wrong guesses

- **That a fork had to end the protection.** Only the child's does. But to end the views there showed a replay its own stores, so they are shared with the child instead.
- **That a copy at a stretch's start made it exact.** A store at a random place was made again at another, since the entropy had not been saved.
- **That an actor's image with each reply could stay beside its cuts.** With both, each image is whole, and 300 calls took 145 s and not 45. Without the image they took 65 s, at a load of about 110.
  An actor with `shared_memory` keeps both. With cuts alone, a segment's maker was replayed and died in one run of four, and left its segment behind in another. Neither was traced.

## Left

- **A child process's stores** are not seen, and have [a rule of their own](childrens-stores.md).
- **A store that the recovery does not make again** stays, as when its place rested on a race or on another process's store. Nothing tells it from another's, so after a race the step raises.
- **Threads that take no turns** may store beside the one that faulted. A view waits a quarter of a second for them, and one whose own thread never comes to rest ends after two seconds with no progress. Neither counts time without a core.
- **After 20,000 steps** in one run of blocks, words are compared as before.
