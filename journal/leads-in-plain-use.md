# Leads in plain use, and what became of them

Testers at `9dd278cd` had seen these once, or had only read of them in the code. Each was tried once, unless the row says otherwise. "Fixed earlier" rests on that fix's own test.

| Lead | Result |
|---|---|
| A stall after a live backup, and a slow read after its thaw | Not seen in two freezes of 12 s: a save and a read took 0.8 s together. Probably [N1600](bugs/N1600-pauses-add-up.md) |
| `stop` misses a job just after its node's death | Not seen in five tries, from 0 to 2 s after the kill |
| A task with its own SIGTERM handler keeps its command's status of -15, if every process gets that signal | Repeats, and is left. Plain Python would give the same |
| `/tmp` is emptied under warm workers | Fixed earlier: [U1106](bugs/U1106-cleaned-working-dir.md) |
| A pickled actor stops logging | Fixed: [K1713](bugs/K1713-own-logger-is-lost.md) |
| Two releases have one version number | The next is 0.2.0 |
| A node with a taken `--id` is silent | Fixed: [O1715](bugs/O1715-taken-id-is-silent.md) |
| Blocked signals reach a private node | Fixed earlier |
| Children lose a private node if `multiprocessing.pool` was imported first | Not seen |
| A forked child cannot use inherited refs | Fixed in part: [C1708](bugs/C1708-forked-child-cannot-use-refs.md) |
| Lines that the terminal cannot encode are dropped | Fixed earlier: O1111 |
| A returned DataFrame is read-only | Repeats, and is left: arrays arrive read-only |
| An error in `imap`'s input hides earlier results | Not seen |
| Nested `Parallel` calls raise | Fixed: [G1714](bugs/G1714-stand-ins-differ.md) |
| An alarm loses a queue's item | Fixed: [C1703](bugs/C1703-interrupted-get-loses-an-item.md) |
| An ordered subclass of `set` loses its order | Not seen |
| A subpackage named `venv` is left out | Fixed earlier |
| Unpacking a tar file takes over 25 s | Not seen on a private node: 400 files took 1.5 s. Not tried on a cluster |
| An actor that has run many tests changes files slowly | Not tried: each module had a new actor |
| Two UDP tests never end; workers die in tests of threads; sending a connection raises | Not seen in [Python's own tests](pythons-own-tests.md) |
| Tests of `interrupt_main` differ, and a signal in a `Condition`'s wait | Some repeat: see that page |
| An actor's thread is alive in a fork, and `join` returns before its traceback | Fixed: G1714 |
| `asyncio.wait` and `as_completed` raise other errors | Fixed: G1714 |
| Two `ResourceWarning`s are missing | Repeats, and is left |
