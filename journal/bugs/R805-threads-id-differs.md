# R805: a library's thread ID differs on the next node

**How it showed.** An actor with an Optuna journal died in its replay after its node's death, and a task raised `AttributeError`.

**Found by** [the workloads on real libraries](../library-workloads.md), as `OptunaJournal-actor-storm`.

**What is known.** The likely cause is that Optuna knows its own lines by the thread's ID, which is neither recorded nor noise when a library asks for it. A small program that does only that dies in the same way.

**Still open.** `tests/bugs/reruns/threads_id_differs_on_the_next_node.py` shows it. No fix has been tried.
