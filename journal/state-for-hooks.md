# The state that a hook may keep

## The problem

A hook runs wherever the program calls the C library: in a fork, in a signal's handler, inside `malloc`, and as a thread ends. Each static allowed for that by itself, or forgot to. B6401, F2190, F2108, F2705, S7009 and S7012 were all of this kind.
Five of about sixty static locks were reset in a fork, each by a function of its own.

## The options

| Option | Outcome |
|---|---|
| Take every lock ahead of a fork | No. A fork may wait for an output snapshot, which needs them |
| List the locks, and reset each in the child | It was the list that missed one |
| **A lock that knows in which process it was last used** | Kept, as `Global`. Its first use in a fork starts afresh if it was held. It costs two loads and a comparison |
| `try_with` at each use of a thread's variable | One use in four had it |
| **No destructor, checked as it is compiled** | Kept, as `per_thread!`. The three variables that own something are cleaned up by a pthread key, which may be set again while a thread ends |

Clippy refuses the usual types in `interpose`, `client` and `recorder`. A lock in a field has a type with no constant constructor, so it cannot become a static.

## What failed

- Clippy's `disallowed-macros` cannot be lifted inside another macro, so it refused `per_thread!` too. The rule names the function that `thread_local!` expands to.
- The test from inside `malloc` found [R7500](bugs/R7500-first-hook-of-a-thread-enters-malloc.md), which no type can prevent.
