# Locks that outlive their holder

## The problem

Two jobs take turns at one file, under a library's lock. One dies with the lock, the kernel gives it to the other, and that one writes. The first comes back with a memory of a file that is no more ([K54](bugs/K54-restore-undoes-anothers-writes.md)).
With a task and an actor at one LMDB file and three kills, three runs of three were wrong while no waiter heeded the reservations.

## Options

| Option | Why, or why not |
|---|---|
| Go back to before the lock was taken | Only the library knows whether its transaction had committed |
| The node keeps a duplicate of the descriptor | It dies with the machine, and a POSIX lock or a mutex is not the descriptor's |
| Take the mutex off the kernel's list of robust ones | A holder that never came back would hang every other program |
| **An attribute of the file reserves the lock** | It is wherever the file is. Only workers heed it |

## The design

`files/reservations.rs`. A lock is reserved just before the log or a cut comes to count on it, so one that is held only to read costs nothing. The reservation ends once neither does.

- **It is looked for after the lock has been taken.** Before, the holder could die in between. Whoever finds one lets go, and waits.
- **It names something that ends:** a call's result, or an actor. A waiter asks the cluster for that, so a killed job leaves nobody waiting.
- **The waiter lends out its core,** or a pool of waiters could keep the holder from ever being run again.
- **LMDB's lock is a robust mutex,** which no system call shows. Its functions are rebound, at the cost of a test and a jump for any other mutex. A commit now takes three cuts and not two, since the last must not count on the lock.

## What it costs

A task's commit to LMDB took 127 ms, against 65 before. Each is the median of 120 in one run, with three nodes on one disk at a load of about 85, and other changes lie between the two builds.
The third cut could be left to a thread of the engine's while no other process has the table open. That was not built.

## Wrong guesses

- **That an attribute stays with its file.** `shutil.copy2` copies them, and a copy of a living actor's database would have been locked for good. The reservation has the inode.
- **That DuckDB's errors under contention were ours.** It reads a file's header before it takes the lock, and `strace` showed that with no engine. But a request that does not wait is now refused, and not granted late, which would widen that gap.
